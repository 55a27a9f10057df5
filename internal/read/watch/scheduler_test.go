package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Each case blocks more streams than there are workers.
func TestBlockedSendersOccupyNoWorker(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]*pb.WatchCreateRequest{
		"on the client, after a full batch":    newPrefixRequest("new/", 102),
		"on the client, after a partial batch": newPrefixRequest("new/", 132),
		"on a read":                            newPrefixRequest("old/000001", 1),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{MonitorInterval: time.Hour})
			f.putKeys("old/", 100, 100)
			f.ageHistory()
			// This loads the old events, and none of their values.
			c := f.startWatch(newPrefixRequest("live/", 1))
			require.NoError(t, c.receiveAll())
			f.putKeys("new/", 40, 10<<10)
			f.waitForPublication()
			releaseWorker := f.occupyCatchUpWorker()

			var blocked []*historyChecker
			for range 16 * senderWorkerCount {
				blocked = append(blocked, f.startWatch(request))
			}
			f.Apply(newPut("new/last", "1"))
			f.Apply(newPut("live/a", "1"))
			require.NoError(t, c.receiveAll())

			releaseWorker()
			for _, c := range blocked {
				require.NoError(t, c.receiveAll())
			}
		})
	}
}
