package migration

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/transfer/changes"
	"levee.example/levee/internal/transfer/follow"
)

// writerFunc is an io.Writer that passes each write to a function.
type writerFunc func(text string)

func (w writerFunc) Write(data []byte) (int, error) {
	w(string(data))
	return len(data), nil
}

func TestArchiveGetsNoEventOfAReloadFromAStandbyOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for name, endsWithLaterBatch := range map[string]bool{"one batch": false, "two batches": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			standby := startProcessCluster(t, "levee-0.4.0", 1).members[0]
			connection, batchIndex := standby.NewClient().ActiveConnection(), uint64(0)
			sendRequest := func(request changes.Request) error {
				return connection.Invoke(t.Context(), changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), &wrapperspb.BytesValue{})
			}
			appendBatch := func(list ...changes.Change) {
				request := changes.Request{Header: changes.Header{Action: changes.AppendBatch, Session: 1, BatchIndex: batchIndex}}
				for _, change := range list {
					request.Batch = request.Batch.Append(change)
				}
				require.NoError(t, sendRequest(request))
				batchIndex++
			}
			// A new cluster refuses this until it has format version 4.
			require.Eventually(t, func() bool {
				return sendRequest(changes.Request{Header: changes.Header{Action: changes.StartSession, SourceClusterID: 1}}) == nil
			}, waitTimeout, pollInterval)
			appendBatch(changes.Change{Kind: changes.Put, Key: []byte("key"), Revision: 2, CreateRevision: 2, Version: 1}, changes.Change{Kind: changes.EndSnapshot, Revision: 2})

			// The source has deleted the key at some revision up to 5, and the reload does so at 3.
			reload := []changes.Change{
				{Kind: changes.BeginSnapshot, Revision: 5}, {Kind: changes.Delete, Key: []byte("key"), Revision: 3},
				{Kind: changes.Put, Key: []byte("later"), Revision: 5, CreateRevision: 5, Version: 1}, {Kind: changes.EndSnapshot, Revision: 5},
			}
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			reader, err := follow.OpenReader(ctx, follow.Cluster{Endpoints: []string{standby.ClientURL}}, writerFunc(func(text string) {
				if strings.Contains(text, "loading a snapshot") && len(reload) > 0 {
					appendBatch(reload...)
					reload = nil
				}
			}))
			require.NoError(t, err)
			defer reader.Close()
			err = reader.WatchRevisions(ctx, 2, t.TempDir(), func(revisions follow.Revisions) error {
				require.EqualValues(t, 2, revisions.Last, "the watch has delivered a revision of the reload")
				changeCount := len(reload)
				if endsWithLaterBatch {
					changeCount = 2
				}
				appendBatch(reload[:changeCount]...)
				reload = reload[changeCount:]
				return revisions.VisitEvents(func(*mvccpb.Event) error { return nil })
			})
			require.ErrorIs(t, err, follow.ErrHistoryCompacted)
		})
	}
}
