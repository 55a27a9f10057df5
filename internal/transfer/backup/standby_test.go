package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/changes"
)

func TestArchiveOfAStandbyReplacesAProvisionalTTL(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var status changes.Status
	executeAction := func(action changes.Action, list ...changes.Change) {
		request, response := changes.Request{Header: changes.Header{Action: action, Session: status.Session, BatchIndex: status.BatchCount}}, &wrapperspb.BytesValue{}
		for _, change := range list {
			request.Batch = request.Batch.Append(change)
		}
		err := f.client.ActiveConnection().Invoke(t.Context(), changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), response)
		require.NoError(t, err)
		status, err = changes.DecodeStatus(response.Value)
		require.NoError(t, err)
	}
	const leaseID, finalTTLSeconds = 7, 86400
	executeAction(changes.StartSession)
	executeAction(changes.AppendBatch, changes.Change{Kind: changes.EndSnapshot, Revision: 1})
	f.startRecording()
	executeAction(changes.AppendBatch, changes.Change{Kind: changes.SetLease, Lease: leaseID, TTLSeconds: 60},
		changes.Change{Kind: changes.Put, Key: []byte("key"), Revision: 2, CreateRevision: 2, Version: 1, Lease: leaseID})
	f.waitUntilArchived()
	executeAction(changes.AppendBatch, changes.Change{Kind: changes.SetLease, Lease: leaseID, TTLSeconds: finalTTLSeconds})
	f.waitUntil(func() bool {
		f.waitUntilArchived()
		restored := restorePoint(t, f.options.Store, backup.Point{})
		defer restored.Stop()
		lease, err := restored.NewClient().TimeToLive(t.Context(), clientv3.LeaseID(leaseID))
		require.NoError(t, err)
		return lease.GrantedTTL == finalTTLSeconds
	})
}
