package migration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/wait"
)

const (
	workloadPrefix = "/workload/"
	renewedKey     = workloadPrefix + "renewed"
)

// change identifies one event. valueHash is zero for a deletion.
type change struct {
	key       string
	valueHash uint64
}

type workloadOptions struct {
	writerCount, valueSizeBytes int
	writeInterval, writeTimeout time.Duration
	renewedTTLSeconds           int64
	login                       login
	// etcdEndpoints is that of tokenTracker.
	etcdEndpoints []string
}

// workload is clients that know the endpoints of both clusters and nothing of a migration. It records what they get.
type workload struct {
	workloadOptions
	t            *testing.T
	client       *clientv3.Client
	renewedLease clientv3.LeaseID
	stopWriters  context.CancelFunc
	writers      sync.WaitGroup
	watchTokens  tokenTracker

	mutex sync.Mutex
	// The indexes of these maps are revisions.
	acknowledged, watched map[int64][]change
	lastWatchedRevision   int64
	watchErr              error
	lastWriteTime         time.Time
	longestWritePause     time.Duration
}

func startWorkload(t *testing.T, endpoints []string, options workloadOptions) *workload {
	w := &workload{workloadOptions: options, t: t, client: newClient(t, options.login.getConfig(endpoints)), acknowledged: map[int64][]change{}, watched: map[int64][]change{}}
	grant, err := w.client.Grant(t.Context(), options.renewedTTLSeconds)
	require.NoError(t, err)
	w.renewedLease = grant.ID
	_, err = w.client.KeepAlive(t.Context(), grant.ID)
	require.NoError(t, err)
	put, err := w.client.Put(t.Context(), renewedKey, "value", clientv3.WithLease(grant.ID))
	require.NoError(t, err)
	w.watchTokens.sourceID, w.watchTokens.etcdEndpoints = put.Header.ClusterId, options.etcdEndpoints
	watchConfig := options.login.getConfig(endpoints)
	watchConfig.DialOptions = w.watchTokens.getDialOptions()
	go func(client *clientv3.Client, revision int64) {
		for revision > 0 {
			revision = w.recordEvents(client.Watch(t.Context(), workloadPrefix, clientv3.WithPrefix(), clientv3.WithRev(revision)), revision)
		}
	}(newClient(t, watchConfig), put.Header.Revision)
	ctx, cancel := context.WithCancel(t.Context())
	w.stopWriters, w.lastWriteTime = cancel, time.Now()
	for index := range options.writerCount {
		w.writers.Go(func() { w.writeKeys(ctx, index) })
	}
	return w
}

// recordEvents returns zero, or the revision from which to watch again after the source has refused a token of the standby, or etcd has failed a login.
func (w *workload) recordEvents(responses clientv3.WatchChan, firstRevision int64) (nextRevision int64) {
	for response := range responses {
		w.mutex.Lock()
		if err := response.Err(); w.watchTokens.isRefusalOfStandbyToken(err) || w.watchTokens.isEtcdLoginFailure(err) {
			defer w.mutex.Unlock()
			return max(firstRevision, w.lastWatchedRevision+1)
		}
		if err := response.Err(); err != nil {
			w.watchErr = fmt.Errorf("%w (%s)", err, w.watchTokens.describeClusters())
		}
		for _, event := range response.Events {
			revision, received := event.Kv.ModRevision, change{key: string(event.Kv.Key)}
			if event.Type == clientv3.EventTypePut {
				received.valueHash = xxhash.Sum64(event.Kv.Value)
			}
			if revision < w.lastWatchedRevision {
				w.watchErr = fmt.Errorf("revision %d follows revision %d", revision, w.lastWatchedRevision)
			}
			w.watched[revision], w.lastWatchedRevision = append(w.watched[revision], received), revision
		}
		w.mutex.Unlock()
	}
	return 0
}

// writeKeys ignores failed writes, which may or may not take effect.
func (w *workload) writeKeys(ctx context.Context, writerIndex int) {
	source := rand.NewChaCha8([32]byte{byte(writerIndex), byte(writerIndex >> 8)})
	for random, value := rand.New(source), make([]byte, w.valueSizeBytes); wait.SleepFor(ctx, w.writeInterval) == nil; {
		_, _ = source.Read(value[:len(value)/2])
		key := fmt.Sprint(workloadPrefix, writerIndex, "/", random.IntN(1+random.IntN(50)))
		operations := []clientv3.Op{clientv3.OpPut(key, string(value))}
		expected := []change{{key, xxhash.Sum64(value)}}
		writeContext, cancel := context.WithTimeout(ctx, w.writeTimeout)
		switch random.IntN(100) {
		case 0:
			if grant, err := w.client.Grant(writeContext, 2); err == nil {
				operations[0] = clientv3.OpPut(key, string(value), clientv3.WithLease(grant.ID))
			}
		case 1, 2, 3, 4, 5:
			operations, expected = append(operations, clientv3.OpDelete(key+"0")), append(expected, change{key: key + "0"})
		}
		response, err := w.client.Txn(writeContext).Then(operations...).Commit()
		cancel()
		if err != nil {
			_ = wait.SleepFor(ctx, 20*time.Millisecond) // The loop's condition checks ctx.
			continue
		}
		if len(operations) > 1 && response.Responses[1].GetResponseDeleteRange().Deleted == 0 {
			expected = expected[:1]
		}
		w.mutex.Lock()
		w.acknowledged[response.Header.Revision] = append(w.acknowledged[response.Header.Revision], expected...)
		w.longestWritePause, w.lastWriteTime = max(w.longestWritePause, time.Since(w.lastWriteTime)), time.Now()
		w.mutex.Unlock()
	}
}

func (w *workload) getWatchError() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.watchErr
}

func (w *workload) getWriteCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.acknowledged)
}

// takeLongestWritePause returns the longest time without an acknowledgment since the previous call.
func (w *workload) takeLongestWritePause() (pause time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pause, w.longestWritePause = w.longestWritePause, 0
	return pause
}

func (w *workload) waitForWrites(writeCount int) {
	expectedCount := w.getWriteCount() + writeCount
	require.Eventually(w.t, func() bool { return w.getWriteCount() >= expectedCount }, 2*time.Minute, 10*time.Millisecond)
}

// stopAndVerify requires that the watcher has received each acknowledged write once, and that its events lead to the stored keys.
func (w *workload) stopAndVerify() {
	t := w.t
	w.stopWriters()
	w.writers.Wait()
	last, err := w.client.Put(t.Context(), workloadPrefix+"last", "value")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.watchErr != nil || w.lastWatchedRevision >= last.Header.Revision
	}, 2*time.Minute, 10*time.Millisecond)

	w.mutex.Lock()
	defer w.mutex.Unlock()
	require.NoError(t, w.watchErr)
	require.NoError(t, checkWrites(w.acknowledged, w.watched))
	stored, err := w.client.Get(t.Context(), workloadPrefix, clientv3.WithPrefix(), clientv3.WithRev(last.Header.Revision))
	require.NoError(t, err)
	actualKeys := hashValues(stored)
	require.Equal(t, replayEvents(w.watched, last.Header.Revision), actualKeys)
	require.Contains(t, actualKeys, renewedKey)
	renewal, err := w.client.KeepAliveOnce(t.Context(), w.renewedLease)
	require.NoError(t, err)
	require.Equal(t, w.renewedTTLSeconds, renewal.TTL)
}

var errLostWrite = errors.New("an acknowledged write is lost")

func checkWrites(acknowledged, watched map[int64][]change) error {
	for revision, expected := range acknowledged {
		if !slices.Equal(expected, watched[revision]) {
			return fmt.Errorf("%w: revision %d has the events %v, expected %v", errLostWrite, revision, watched[revision], expected)
		}
	}
	return nil
}

// replayEvents returns the hash of each key's value at lastRevision.
func replayEvents(watched map[int64][]change, lastRevision int64) map[string]uint64 {
	valueHashes := map[string]uint64{}
	for _, revision := range slices.Sorted(maps.Keys(watched)) {
		for _, event := range watched[revision] {
			if revision <= lastRevision {
				valueHashes[event.key] = event.valueHash
			}
		}
	}
	maps.DeleteFunc(valueHashes, func(_ string, valueHash uint64) bool { return valueHash == 0 })
	return valueHashes
}

func hashValues(response *clientv3.GetResponse) map[string]uint64 {
	valueHashes := map[string]uint64{}
	for _, keyValue := range response.Kvs {
		valueHashes[string(keyValue.Key)] = xxhash.Sum64(keyValue.Value)
	}
	return valueHashes
}
