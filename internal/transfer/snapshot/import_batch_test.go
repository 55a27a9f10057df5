package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
)

func TestImportedRowHasTheChecksumOfItsValue(t *testing.T) {
	var batch importBatch
	for index, value := range []string{"first", "second"} {
		batch.addEvent(etcdfile.Event{KeyValue: &mvccpb.KeyValue{Key: []byte("key"), Value: []byte(value)}})
		require.Equal(t, mvcc.GetEncodedValueChecksum(mvcc.EncodeValue(nil, []byte(value))), batch.events[index].value.Checksum)
	}
}
