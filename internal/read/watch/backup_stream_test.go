package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/budget"
)

func (f *fixture) startBackupWatch(requests ...*pb.WatchCreateRequest) *historyChecker {
	c := newHistoryChecker(f, f.openStreamOf(Client{IsBackup: true}))
	for _, request := range requests {
		c.createWatch(request)
	}
	return c
}

func newAllKeysRequest(startRevision int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: startRevision}
}

func TestBackupCatchesUpWhileBulkWorkWaits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{Cache: budget.NewFixedCache(512 << 10), MonitorInterval: time.Hour})
	f.putKeys("key/", 2000, 500)
	f.ageHistory()
	f.occupyCatchUpWorker()
	require.NoError(t, f.startBackupWatch(newAllKeysRequest(1)).receiveAll())
}

func TestOnlyAFewSingleWatchesOfAllKeysBypassTheScheduler(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Hour})
	f.startBackupWatch(newPrefixRequest("key/", 0))
	f.startBackupWatch(newAllKeysRequest(0), newAllKeysRequest(0))
	for range maxBackupStreamCount {
		f.startBackupWatch(newAllKeysRequest(0))
	}
	// The stream with two watches keeps the slot of its first.
	require.Equal(t, maxBackupStreamCount-1, f.countBackupWatchers())
}

func TestStreamsWithoutAWatchOfAllKeysDoNotDisplaceABackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{MonitorInterval: time.Hour})
	for range maxBackupStreamCount {
		f.startBackupWatch()
		f.startBackupWatch(newPrefixRequest("key/", 0))
	}
	f.startBackupWatch(newAllKeysRequest(0))
	require.Equal(t, 1, f.countBackupWatchers())
}

func (f *fixture) countBackupWatchers() (backupCount int) {
	f.hub.mutex.Lock()
	defer f.hub.mutex.Unlock()
	for s := range f.hub.streams {
		for _, w := range s.watchers {
			if w.isBackup() {
				backupCount++
			}
		}
	}
	return backupCount
}
