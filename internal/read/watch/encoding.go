package watch

import (
	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/base/wire"
	"levee.example/levee/internal/storage/mvcc"
)

// Field numbers of etcdserverpb.WatchResponse and ResponseHeader.
const (
	responseHeaderField   = 1
	responseWatchIDField  = 2
	responseFragmentField = 7

	headerClusterIDField = 1
	headerMemberIDField  = 2
	headerRevisionField  = 3
	headerTermField      = 4
)

// maxPrefixBytes bounds the result of appendResponsePrefix.
const maxPrefixBytes = 64

// Identity is the part of a response header that identifies the member.
type Identity struct{ ClusterID, MemberID, Term uint64 }

// appendResponsePrefix appends the fields of a WatchResponse that precede its events.
func appendResponsePrefix(buffer []byte, identity Identity, revision mvcc.Revision, watchID int64, isFragment bool) []byte {
	buffer = wire.AppendFieldPrefix(buffer, responseHeaderField, 0)
	headerIndex := len(buffer)
	buffer = wire.AppendVarintField(buffer, headerClusterIDField, identity.ClusterID)
	buffer = wire.AppendVarintField(buffer, headerMemberIDField, identity.MemberID)
	buffer = wire.AppendVarintField(buffer, headerRevisionField, revision)
	buffer = wire.AppendVarintField(buffer, headerTermField, identity.Term)
	buffer[headerIndex-1] = byte(len(buffer) - headerIndex) // At most 44, a one-byte varint.
	buffer = wire.AppendVarintField(buffer, responseWatchIDField, watchID)
	return wire.AppendVarintField(buffer, responseFragmentField, protowire.EncodeBool(isFragment))
}
