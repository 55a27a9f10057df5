package membership

import (
	"encoding/json"
	"fmt"

	"levee.example/levee/internal/base/version"
)

// These limits keep a State of MaxMemberCount members within a peer handshake, which holds 768 KiB of it.
const (
	// maxAttributeBytes limits the encoding of a member's peer URLs, and that of its name with its client URLs.
	maxAttributeBytes = 4 << 10
	maxRemovedIDCount = 4096
)

// CheckSize returns an error if the member is too large to be stored. It must precede the proposal of a change.
func (m Member) CheckSize() error {
	// Strings always have an encoding.
	if encoded, _ := json.Marshal(m.PeerURLs); len(encoded) > maxAttributeBytes {
		return fmt.Errorf("%w: the peer URLs take %d bytes, and the limit is %d", ErrInvalidPeerURL, len(encoded), maxAttributeBytes)
	}
	if encoded, _ := json.Marshal(append([]string{m.Name}, m.ClientURLs...)); len(encoded) > maxAttributeBytes {
		return fmt.Errorf("the name and the client URLs take %d bytes, and the limit is %d", len(encoded), maxAttributeBytes)
	}
	return nil
}

// trimRemovedIDs forgets the oldest removals. Such a member is still in no quorum, but is no longer told to stop.
func (s State) trimRemovedIDs() State {
	if s.GetFormat() >= version.Format3 {
		s.RemovedIDs = s.RemovedIDs[max(0, len(s.RemovedIDs)-maxRemovedIDCount):]
	}
	return s
}

// MayHaveHadMember reports whether id is a member, was removed, or may be among the removals that the state has forgotten.
func (s State) MayHaveHadMember(id NodeID) bool {
	_, isMember := s.GetMember(id)
	return isMember || s.IsRemoved(id) || (s.GetFormat() >= version.Format3 && len(s.RemovedIDs) >= maxRemovedIDCount)
}
