package migration

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcdsnapshot "go.etcd.io/etcd/client/v3/snapshot"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
)

func TestBackupOfAPartialLoadIsRefused(t *testing.T) {
	t.Parallel()
	standby, binary := startProcessCluster(t, "levee-0.4.0", 1).members[0], membertest.BuildBinary(t)
	connection := standby.NewClient().ActiveConnection()
	sendRequest := func(header changes.Header, batch changes.Batch) error {
		return connection.Invoke(t.Context(), changes.FullMethodName, wrapperspb.Bytes(changes.Request{Header: header, Batch: batch}.AppendTo(nil)), &wrapperspb.BytesValue{})
	}
	// A new cluster refuses this until it has format version 4.
	require.Eventually(t, func() bool {
		return sendRequest(changes.Header{Action: changes.StartSession, SourceClusterID: 1}, nil) == nil
	}, waitTimeout, pollInterval)
	batch := changes.Batch(nil).Append(changes.Change{Kind: changes.Put, Key: []byte("key"), Revision: 2, CreateRevision: 2, Version: 1})
	require.NoError(t, sendRequest(changes.Header{Action: changes.AppendBatch, Session: 1}, batch.Append(changes.Change{Kind: changes.EndSnapshot, Revision: 2})))
	completePath := standby.SaveBackup()
	require.NoError(t, sendRequest(changes.Header{Action: changes.AppendBatch, Session: 1, BatchIndex: 1}, changes.Batch(nil).Append(changes.Change{Kind: changes.BeginSnapshot, Revision: 3})))
	// `levee backup` of that release sends this metadata.
	ctx, partialPath := metadata.AppendToOutgoingContext(t.Context(), changes.MetadataKey, "true"), filepath.Join(t.TempDir(), "partial.db")
	require.NoError(t, getError(etcdsnapshot.SaveWithVersion(ctx, zap.NewNop(), clientv3.Config{Endpoints: []string{standby.ClientURL}}, partialPath)))

	for _, arguments := range [][]string{
		{"status"},
		{"restore", "--data-dir", filepath.Join(t.TempDir(), "data")},
		{"restore", "--data-dir", filepath.Join(t.TempDir(), "data"), "--revision=2"},
		{"export", filepath.Join(t.TempDir(), "etcd.db")},
	} {
		startWithBackup := func(path string) *process {
			return startProcess(t, append([]string{binary, "snapshot", arguments[0], path}, arguments[1:]...)...)
		}
		refused := startWithBackup(partialPath)
		require.True(t, refused.waitForLine("only a part of its source's snapshot"), arguments)
		require.Error(t, refused.waitForExit())
		require.NoError(t, startWithBackup(completePath).waitForExit())
	}

	// The later segments of an archive complete the load.
	replayThrough := func(revision mvcc.Revision) error {
		outputPath := filepath.Join(t.TempDir(), "output.db")
		require.NoError(t, snapshot.Replay(t.Context(), snapshot.ReplayOptions{
			BackupPath: partialPath, BackupRevision: 2, OutputPath: outputPath, HighestRevision: 3, IndexBytes: 16 << 20, ValueStoreBytes: 16 << 20,
			AddSkippedRevokes:      func(snapshot.PossibleRevokes) {},
			RemoveDisprovedRevokes: func(context.Context, snapshot.PossibleRevokes) error { return nil },
			ReadChanges: func(_ context.Context, apply func(changes.Change) error) (mvcc.Revision, error) {
				if revision == 2 {
					return revision, nil
				}
				return revision, apply(changes.Change{Kind: changes.Put, Key: []byte("later"), Revision: 3, CreateRevision: 3, Version: 1})
			},
		}))
		return getError(snapshot.GetStatus(t.Context(), outputPath, nil))
	}
	require.ErrorContains(t, replayThrough(2), "only a part of its source's snapshot")
	require.NoError(t, replayThrough(3))
}
