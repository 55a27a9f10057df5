package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestBarrierHasNoRequests(t *testing.T) {
	barrier := &raftpb.Entry{Type: raftpb.EntryNormal.Enum(), Data: encodeBarrier([]NodeID{1}, 0)}
	require.NoError(t, VisitRequests(barrier, func(data []byte) { t.Errorf("visited the request %q", data) }))
}
