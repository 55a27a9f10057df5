package backup_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/transfer/snapshot"
)

const waitTimeout = 2 * time.Minute

// fixture is a cluster of one member and its archive.
type fixture struct {
	t       *testing.T
	member  *membertest.Member
	client  *clientv3.Client
	path    string
	options backup.RecordOptions
	metrics *prometheus.Registry
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, path: t.TempDir()}
	store, err := objectstore.Open(f.path, "")
	require.NoError(t, err)
	f.options = backup.RecordOptions{Store: store, Interval: 20 * time.Millisecond, SnapshotInterval: time.Hour, Retention: time.Hour, Output: t.Output()}
	f.useMember(membertest.StartCluster(t, 1)[0])
	return f
}

func (f *fixture) useMember(m *membertest.Member) {
	f.member, f.client, f.options.Cluster = m, m.NewClient(), follow.Cluster{Endpoints: []string{m.ClientURL}}
}

// startRecording returns once the archive can restore the current revision.
func (f *fixture) startRecording() (stopRecording func()) {
	stopRecording = f.startRecordingWithoutWaiting()
	f.waitUntilArchived()
	return stopRecording
}

// startRecordingWithoutWaiting returns once the command has written the head.
func (f *fixture) startRecordingWithoutWaiting() (stopRecording func()) {
	stopRecording = f.startRecorder()
	f.waitUntil(func() bool { return f.getMetric("levee_backup_revision") > 0 })
	return stopRecording
}

func (f *fixture) startRecorder() (stopRecording func()) {
	f.metrics = prometheus.NewRegistry()
	options := f.options
	options.WorkDirectory, options.Metrics = f.t.TempDir(), f.metrics
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- backup.Record(ctx, options) }()
	stopRecording = sync.OnceFunc(func() {
		cancel()
		require.NoError(f.t, <-result)
	})
	f.t.Cleanup(stopRecording)
	return stopRecording
}

func (f *fixture) waitUntil(isDone func() bool) {
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(5 * time.Millisecond) {
		require.True(f.t, time.Now().Before(deadline), "the condition is false after %s", waitTimeout)
	}
}

func (f *fixture) getMetric(name string) float64 {
	families, err := f.metrics.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if metric := family.Metric[0]; family.GetName() == name {
			return metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
		}
	}
	return 0
}

// waitUntilArchived waits until the age metric includes every write before the call.
func (f *fixture) waitUntilArchived() {
	startTime := time.Now()
	f.waitUntil(func() bool { return time.Since(startTime).Seconds() > f.getMetric("levee_backup_age_seconds") })
}

func (f *fixture) listObjects(directory string) []string {
	names, err := f.options.Store.ListObjects(f.t.Context(), directory)
	require.NoError(f.t, err)
	return names
}

func (f *fixture) putKey(key, value string, options ...clientv3.OpOption) mvcc.Revision {
	response, err := f.client.Put(f.t.Context(), key, value, options...)
	require.NoError(f.t, err)
	return mvcc.Revision(response.Header.Revision)
}

// writeRandomly makes Puts, deletions of ranges, transactions and revocations, and returns the last revision.
func (f *fixture) writeRandomly(random *rand.Rand, writeCount int) mvcc.Revision {
	ctx := f.t.Context()
	newKey := func() string { return fmt.Sprintf("/%d/\x00\xff%d", random.IntN(5), random.IntN(12)) }
	newValue := func() string { return strings.Repeat(fmt.Sprint(random.Uint64()), random.IntN(40)) }
	var leases []clientv3.LeaseID
	for range writeCount {
		var err error
		switch choice := random.IntN(20); {
		case choice == 0:
			_, err = f.client.Delete(ctx, newKey()[:3], clientv3.WithPrefix())
		case choice == 1:
			_, err = f.client.Txn(ctx).Then(clientv3.OpPut(newKey()+"a", newValue()), clientv3.OpDelete(newKey()), clientv3.OpPut(newKey()+"b", "")).Commit()
		case choice == 2:
			grant, err := f.client.Grant(ctx, 1000)
			require.NoError(f.t, err)
			leases = append(leases, grant.ID)
		case choice == 3 && len(leases) > 1:
			_, err = f.client.Revoke(ctx, leases[0])
			leases = leases[1:]
		case choice < 8 && len(leases) > 0:
			f.putKey(newKey(), newValue(), clientv3.WithLease(leases[random.IntN(len(leases))]))
		default:
			f.putKey(newKey(), newValue())
		}
		require.NoError(f.t, err)
	}
	return f.putKey("last", newValue())
}

func extractPoint(t *testing.T, store objectstore.Store, point backup.Point, edits ...func(*backup.ExtractOptions)) (path string, _ snapshot.Status, _ error) {
	plan, err := budget.NewPlan(budget.MinimumBytes, 0)
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "backup.db")
	options := backup.ExtractOptions{Store: store, Point: point, OutputPath: path, IndexBytes: plan.IndexBytes, ValueStoreBytes: plan.ValueStoreBytes}
	for _, edit := range edits {
		edit(&options)
	}
	status, err := backup.Extract(t.Context(), options)
	if err != nil {
		remaining, _ := filepath.Glob(path + "*")
		require.Empty(t, remaining)
	}
	return path, status, err
}

func (f *fixture) extractRevision(point backup.Point) mvcc.Revision {
	_, status, err := extractPoint(f.t, f.options.Store, point)
	require.NoError(f.t, err)
	return status.Revision
}

func (f *fixture) requireExtractError(point backup.Point, expectedText string) {
	_, _, err := extractPoint(f.t, f.options.Store, point)
	require.ErrorContains(f.t, err, expectedText)
}

func (f *fixture) verifyArchive() ([]backup.Interval, error) {
	return backup.Verify(f.t.Context(), f.options.Store, f.t.TempDir(), func(string, int64, int64) {})
}

func restorePoint(t *testing.T, store objectstore.Store, point backup.Point) *membertest.Member {
	path, _, err := extractPoint(t, store, point)
	require.NoError(t, err)
	return membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: path})[0]
}

// waitUntilRestored restores the archive's last state until isExpected accepts it.
// Each attempt is a subtest, whose end stops its member and deletes its files.
func (f *fixture) waitUntilRestored(isExpected func(*testing.T, *membertest.Member) bool) {
	f.waitUntil(func() (isDone bool) {
		require.True(f.t, f.t.Run("restore", func(t *testing.T) { isDone = isExpected(t, restorePoint(t, f.options.Store, backup.Point{})) }))
		return isDone
	})
}

// readKeys returns every field of the keys at revision, or at the current one if that is zero.
func readKeys(t *testing.T, client *clientv3.Client, revision mvcc.Revision) []string {
	response, err := client.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(int64(revision)))
	require.NoError(t, err)
	return formatKeys(response.Kvs)
}

func readFileKeys(t *testing.T, path string) (keys []string) {
	require.NoError(t, snapshot.ReadContents(t.Context(), path, 0, nil, func(contents snapshot.Contents) error {
		return contents.VisitKeys(t.Context(), mvcc.KeyRange{}, func(keyValues []*mvccpb.KeyValue) error {
			keys = append(keys, formatKeys(keyValues)...)
			return nil
		})
	}))
	return keys
}

func formatKeys(keyValues []*mvccpb.KeyValue) (keys []string) {
	for _, kv := range keyValues {
		keys = append(keys, fmt.Sprintf("%q=%q create=%d mod=%d version=%d lease=%x", kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease))
	}
	return keys
}

// requireRestored compares restored with a read of source at revision, and requires that it serves above highest with every key's lease.
func requireRestored(t *testing.T, source, restored *clientv3.Client, revision, highest mvcc.Revision) {
	require.Equal(t, readKeys(t, source, revision), readKeys(t, restored, 0))
	response, err := restored.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	require.NoError(t, err)
	require.Greater(t, response.Header.Revision, int64(highest))
	leases, err := restored.Leases(t.Context())
	require.NoError(t, err)
	for _, kv := range response.Kvs {
		if kv.Lease != 0 {
			require.Contains(t, leases.Leases, clientv3.LeaseStatus{ID: clientv3.LeaseID(kv.Lease)})
		}
	}
}
