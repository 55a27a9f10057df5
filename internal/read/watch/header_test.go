package watch

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// etcd's grpc-proxy and npm etcd3 resume a watch after the header revision of its last response.
// historyChecker fails if that would skip an event.
func TestEventHeaderCoversOnlyDeliveredEvents(t *testing.T) {
	for name, testCase := range map[string]struct {
		valueBytes       int
		acceptsFragments bool
	}{
		"several batches": {valueBytes: 3 << 10},
		"large revisions": {valueBytes: 40 << 10},
		"fragments":       {valueBytes: 40 << 10, acceptsFragments: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{BatchSizeBytes: 16 << 10, FragmentSizeBytes: 64 << 10})
			f.putKeys("a/", 20, testCase.valueBytes)
			f.Apply(newDeleteRange("a/", "a0"))
			f.putKeys("a/", 20, testCase.valueBytes)

			checker := newHistoryChecker(f, f.openStream())
			checker.createWatch(&pb.WatchCreateRequest{
				Key: []byte("a/"), RangeEnd: []byte("a0"), StartRevision: 2, PrevKv: true, Fragment: testCase.acceptsFragments,
			})
			require.NoError(t, checker.receiveAll())
		})
	}
}
