package peer

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

const (
	// protocolMagic and protocolVersion open every handshake frame.
	protocolMagic   = "LEVEE"
	protocolVersion = 1

	frameHeaderSizeBytes = 4
	// echoFlag marks the header of a frame that returns a ping.
	echoFlag      = 1 << 31
	pingSizeBytes = 8
	// An echo is the ping, and the time at which the dialer read it.
	echoSizeBytes     = pingSizeBytes + 8
	maxHandshakeBytes = 1 << 20
)

type purpose string

const (
	purposeMessages purpose = "messages"
	purposeStream   purpose = "stream"
	purposeQuery    purpose = "query"
)

// hello is the dialer's first frame.
type hello struct {
	Purpose     purpose
	Credentials Credentials
	Incarnation uint64
	URLs        []string
	// TargetID is the member that the dialer expects at this address.
	TargetID uint64
	// TargetURLHash identifies the dialed URL.
	TargetURLHash uint64 `json:",omitempty"`
}

// welcome answers hello. The dialer then returns Nonce in a confirmation.
type welcome struct {
	Refusal            *Refusal `json:",omitempty"`
	Description        []byte   `json:",omitempty"`
	Incarnation, Nonce uint64
	Credentials        Credentials `json:",omitzero"`
}

type confirmation struct{ Nonce uint64 }

// RefusalCode classifies a Refusal.
type RefusalCode string

const (
	// RefusalUnavailable means that the receiver has no identity yet, or is not the expected member.
	RefusalUnavailable RefusalCode = "unavailable"
	// RefusalDuplicate means that another process with the dialer's node ID is connected.
	RefusalDuplicate RefusalCode = "duplicate"
	// RefusalOtherCluster means that the two members belong to different clusters.
	RefusalOtherCluster RefusalCode = "other-cluster"
	// RefusalRemoved means that the dialer was removed from the cluster.
	RefusalRemoved RefusalCode = "removed"
	// RefusalReplaced means that the receiver's cluster was forced from the dialer's.
	RefusalReplaced RefusalCode = "replaced"
	// RefusalRestored means that the receiver's cluster was restored from a backup, and serves in place of the dialer's.
	RefusalRestored RefusalCode = "restored"
	// RefusalOldFormat means that the dialer does not support the cluster format version.
	RefusalOldFormat RefusalCode = "old-format"
)

// Refusal is the reason why a member does not accept a connection.
type Refusal struct {
	Code   RefusalCode
	Reason string
	// ClusterID is that of the receiver. Only RefusalReplaced and RefusalRestored set it.
	ClusterID uint64 `json:",omitempty"`
	// Credentials are those of the receiver. Only RefusalOtherCluster sets them, from release 0.5.0.
	Credentials *Credentials `json:",omitempty"`
}

func (r *Refusal) Error() string { return fmt.Sprintf("connection refused by the peer: %q", r.Reason) }

var errNotLevee = errors.New("the other end does not speak Levee's peer protocol; check the port and the URL's scheme")

func writeHandshake(writer io.Writer, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	frame := binary.LittleEndian.AppendUint32(append([]byte(protocolMagic), protocolVersion), uint32(len(body)))
	_, err = writer.Write(append(frame, body...))
	return err
}

func readHandshake(reader io.Reader, value any) error {
	var header [len(protocolMagic) + 1 + frameHeaderSizeBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return err
	}
	if string(header[:len(protocolMagic)]) != protocolMagic {
		return errNotLevee
	}
	if version := header[len(protocolMagic)]; version != protocolVersion {
		return fmt.Errorf("the peer uses protocol version %d, expected %d", version, protocolVersion)
	}
	sizeBytes := binary.LittleEndian.Uint32(header[len(protocolMagic)+1:])
	if sizeBytes > maxHandshakeBytes {
		return fmt.Errorf("handshake of %d bytes exceeds the limit of %d", sizeBytes, maxHandshakeBytes)
	}
	// The buffer grows with the bytes received, not with the length that an unidentified sender claims.
	body, err := io.ReadAll(io.LimitReader(reader, int64(sizeBytes)))
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}
