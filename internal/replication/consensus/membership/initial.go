package membership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// NormalizePeerURLs validates peerURLs and returns them sorted, without duplicates.
func NormalizePeerURLs(peerURLs []string) ([]string, error) {
	if len(peerURLs) == 0 {
		return nil, fmt.Errorf("%w: the list is empty", ErrInvalidPeerURL)
	}
	normalized := make([]string, 0, len(peerURLs))
	for _, text := range peerURLs {
		parsed, err := url.Parse(strings.TrimSpace(text))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidPeerURL, err)
		}
		if (parsed.Scheme == "unix" || parsed.Scheme == "unixs") && parsed.Host+parsed.Path != "" {
			normalized = append(normalized, parsed.Scheme+"://"+parsed.Host+parsed.EscapedPath())
			continue
		}
		if (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Port() == "" || (parsed.Path != "" && parsed.Path != "/") {
			return nil, fmt.Errorf("%w: %q, expected http://host:port, https://host:port, unix://path or unixs://path", ErrInvalidPeerURL, text)
		}
		if strings.Contains(parsed.Host, "%") {
			return nil, fmt.Errorf("%w: %q has an IPv6 zone, which has no meaning on another machine", ErrInvalidPeerURL, text)
		}
		normalized = append(normalized, parsed.Scheme+"://"+parsed.Host)
	}
	slices.Sort(normalized)
	normalized = slices.Compact(normalized)
	return normalized, Member{PeerURLs: normalized}.CheckSize()
}

// NewInitialState returns the configuration that founding members agree on.
// It is a function of its arguments.
func NewInitialState(peerURLsByName map[string][]string, token string) (State, error) {
	if len(peerURLsByName) == 0 {
		return State{}, errors.New("the initial cluster is empty")
	}
	state := State{}
	for _, name := range slices.Sorted(maps.Keys(peerURLsByName)) {
		peerURLs, err := NormalizePeerURLs(peerURLsByName[name])
		if err != nil {
			return State{}, fmt.Errorf("initial member %q: %w", name, err)
		}
		if other, exists := state.GetMemberByPeerURL(peerURLs); exists {
			return State{}, fmt.Errorf("initial members %q and %q: %w", other.Name, name, ErrPeerURLExists)
		}
		state.Members = append(state.Members, Member{ID: newFounderID(token, peerURLs), Name: name, PeerURLs: peerURLs})
	}
	sortMembers(state.Members)
	state.BootstrapID = xxhash.Sum64(append(state.Encode(), token...))
	return state, nil
}

func newFounderID(token string, peerURLs []string) NodeID {
	return NewNodeID(xxhash.Sum64String(fmt.Sprintf("%q %q", token, peerURLs)))
}

// IsFounder reports whether the member is an initial one under token, and still has its initial peer URLs.
func (m Member) IsFounder(token string) bool { return m.ID == newFounderID(token, m.PeerURLs) }

// LacksFounders reports whether an initial member under token is missing although none was removed.
// That is the only sign of a cluster that release 0.1.0 has forced, because it stored no ReplacedClusterIDs.
func (s State) LacksFounders(token string) bool {
	peerURLsByName := map[string][]string{}
	for _, member := range s.Members {
		if member.IsFounder(token) {
			peerURLsByName[member.Name] = member.PeerURLs
		}
	}
	initial, err := NewInitialState(peerURLsByName, token)
	return len(s.RemovedIDs) == 0 && (err != nil || initial.BootstrapID != s.BootstrapID)
}

// HashNameAndPeerURLs identifies a member across clusters.
func (m Member) HashNameAndPeerURLs() uint64 {
	return xxhash.Sum64String(fmt.Sprintf("%q %q", m.Name, m.PeerURLs))
}

// HashToken returns State.TokenHash for token.
func HashToken(token string) uint64 { return xxhash.Sum64String(token) | 1 }

// AcceptsToken reports whether token may be the cluster's, or is the one that the member at peerURLs last ran with.
func (s State) AcceptsToken(token string, peerURLs []string) bool {
	member, _ := s.GetMemberByPeerURL(peerURLs)
	return s.TokenHash == 0 || s.TokenHash == HashToken(token) || member.TokenHash == HashToken(token)
}

// NewNodeID maps 64 random bits to an ID that is neither zero nor reserved by the Raft library.
func NewNodeID(bits uint64) NodeID { return NodeID(bits>>1 | 1<<60) }

func sortMembers(members []Member) {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
}
