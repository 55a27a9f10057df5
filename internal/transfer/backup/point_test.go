package backup_test

import (
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/expectedfailure"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/snapshot"
)

func TestWatchFromTheRestoredRevisionHasAllItsEvents(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()
	f.putKey("a", "")
	f.putKey("c", "")
	response, err := f.client.Txn(t.Context()).Then(clientv3.OpDelete("a"), clientv3.OpPut("b", "value"), clientv3.OpDelete("c")).Commit()
	require.NoError(t, err)
	revision := f.putKey("later", "") - 1
	f.waitUntilArchived()
	readEvents := func(client *clientv3.Client) (events []string) {
		for _, event := range (<-client.Watch(t.Context(), "a", clientv3.WithRange("d"), clientv3.WithRev(response.Header.Revision))).Events {
			events = append(events, event.Type.String()+formatKeys([]*mvccpb.KeyValue{event.Kv})[0])
		}
		return events
	}
	extractedPath, _, err := extractPoint(t, f.options.Store, backup.Point{Revision: revision})
	require.NoError(t, err)
	for _, options := range []snapshot.RestoreOptions{{SnapshotPath: extractedPath}, {SnapshotPath: f.member.SaveBackup(), Revision: revision}} {
		options.Member.KeepsRevisions = true
		actual := readEvents(membertest.StartRestoredCluster(t, 1, options)[0].NewClient())
		require.Len(t, actual, 3)
		require.Equal(t, readEvents(f.client), actual)
	}
}

func TestTimeThatWouldOmitASecondOfWritesIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startRecording()()
	f.putKey("key", "unobserved")
	time.Sleep(time.Second)
	point := backup.Point{Time: time.Now()}
	f.startRecording()
	f.requireExtractError(point, "did not reach the cluster")
}

func TestExtractNeedsSpaceInProportionToItsOutput(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the temporary files exceed four times the output", func(t *testing.T) {
		f, value := newFixture(t), make([]byte, 1<<20)
		random := rand.NewChaCha8([32]byte{})
		for range 16 {
			_, _ = random.Read(value) // It never fails.
			f.putKey("key", string(value))
		}
		f.startRecording()()
		plan, err := budget.NewPlan(budget.MinimumBytes, 0)
		require.NoError(t, err)
		directory := t.TempDir()
		var usedBytes int64
		measureSpace := func(name string) {
			if filepath.Dir(name) != "changes" || usedBytes > 0 {
				return
			}
			require.NoError(t, filepath.Walk(directory, func(_ string, file fs.FileInfo, err error) error {
				if err == nil {
					usedBytes += file.Size()
				}
				return err
			}))
		}
		_, err = backup.Extract(t.Context(), backup.ExtractOptions{
			Store: observedStore{f.options.Store, measureSpace}, OutputPath: filepath.Join(directory, "backup.db"), IndexBytes: plan.IndexBytes, ValueStoreBytes: plan.ValueStoreBytes,
		})
		require.NoError(t, err)
		// The output needs one value. It can also keep some overwritten ones, so its size would be no fixed limit.
		require.LessOrEqual(t, usedBytes, int64(4*2*len(value)), "the temporary files exceed four times the output")
	})
}
