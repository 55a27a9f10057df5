package api

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
)

// deletesLeasedKey reports whether request only deletes one existing key with a lease, as Mutex.Unlock and Election.Resign of clientv3 do.
// After a failed wait they ignore a refusal, and their session renews the key. A write within the rate has preceded each such deletion.
func (s *session) deletesLeasedKey(request any) bool {
	txn, isTxn := request.(*pb.TxnRequest)
	if !isTxn || len(txn.Compare) > 1 || len(txn.Success) != 1 || len(txn.Failure) > 0 {
		return false
	}
	deletion := txn.Success[0].GetRequestDeleteRange()
	if deletion == nil || len(deletion.RangeEnd) > 0 {
		return false
	}
	var version mvcc.Version
	var isLive bool
	err := s.server.Scheduler.RunStep(s.caller.Context(), admission.PointRead, admission.NoClient, func() (err error) {
		current, _ := s.server.Store.GetRevisions()
		version, isLive, err = s.server.Store.GetVersion(deletion.Key, mvcc.AtRevision(current))
		return err
	})
	if err != nil || !isLive || version.Lease == 0 {
		return false
	}
	if len(txn.Compare) == 0 {
		return true
	}
	compare := txn.Compare[0]
	return bytes.Equal(compare.Key, deletion.Key) && len(compare.RangeEnd) == 0 &&
		compare.Target == pb.Compare_CREATE && compare.Result == pb.Compare_EQUAL && compare.GetCreateRevision() == int64(version.CreateRevision)
}
