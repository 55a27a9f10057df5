package check_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
)

const (
	registerKey = "/t/registers/0"
	objectKey   = "/t/objects/a"
	leaseKey    = "/t/leases/a"
)

func newCall(startSeconds, endSeconds int) history.Call {
	return history.Call{Endpoint: "a", StartTime: time.Duration(startSeconds) * time.Second, EndTime: time.Duration(endSeconds) * time.Second}
}

func newError(grpcError error) *history.Error {
	return &history.Error{Code: status.Code(grpcError), Message: status.Convert(grpcError).Message()}
}

func newFailedCall(startSeconds, endSeconds int, grpcError error) history.Call {
	call := newCall(startSeconds, endSeconds)
	call.Error = newError(grpcError)
	return call
}

func newPut(keyValue history.KeyValue) history.Action {
	return history.Action{Kind: history.ActionPut, Keys: history.KeyRange{Start: keyValue.Key}, ValueHash: keyValue.ValueHash, Lease: keyValue.Lease}
}

// newValidHistory returns a correct history of revisions 2 to 6: a put, a
// transaction with two puts, a put that timed out, a delete that timed out, and a
// lease expiry.
func newValidHistory() *history.History {
	register2 := history.KeyValue{Key: registerKey, ValueHash: 20, CreateRevision: 2, ModRevision: 2, Version: 1}
	lease3 := history.KeyValue{Key: leaseKey, ValueHash: 30, CreateRevision: 3, ModRevision: 3, Version: 1, Lease: 7}
	object3 := history.KeyValue{Key: objectKey, ValueHash: 31, CreateRevision: 3, ModRevision: 3, Version: 1}
	register4 := history.KeyValue{Key: registerKey, ValueHash: 40, CreateRevision: 2, ModRevision: 4, Version: 2}
	delete5 := history.Event{IsDelete: true, KeyValue: history.KeyValue{Key: objectKey, ModRevision: 5}}
	delete6 := history.Event{IsDelete: true, KeyValue: history.KeyValue{Key: leaseKey, ModRevision: 6}}
	hash := history.Hash{Call: newCall(21, 22), Revision: 6, CompactRevision: 5, Value: 99}
	allKeys, timeout := history.NewPrefixRange("/t/"), rpctypes.ErrGRPCTimeout
	return &history.History{
		KeyPrefix: "/t/", InitialRevision: 1,
		Revisions: []history.Revision{
			{Number: 2, ReceiveTime: 2 * time.Second, Events: []history.Event{{KeyValue: register2}}},
			{Number: 3, ReceiveTime: 4 * time.Second, Events: []history.Event{{KeyValue: lease3}, {KeyValue: object3}}},
			{Number: 4, ReceiveTime: 8 * time.Second, Events: []history.Event{{KeyValue: register4}}},
			{Number: 5, ReceiveTime: 12 * time.Second, Events: []history.Event{delete5}},
			{Number: 6, ReceiveTime: 20 * time.Second, Events: []history.Event{delete6}},
		},
		Writes: []history.Write{
			{Call: newCall(1, 2), Transaction: history.Transaction{Then: []history.Action{newPut(register2)}}, HeaderRevision: 2, IsSucceeded: true, Results: make([]history.Result, 1)},
			{Call: newCall(3, 4), Transaction: history.Transaction{Then: []history.Action{newPut(lease3), newPut(object3)}}, HeaderRevision: 3, IsSucceeded: true, Results: make([]history.Result, 2)},
			{Call: newFailedCall(5, 6, timeout), Transaction: history.Transaction{Then: []history.Action{newPut(register4)}}},
			{Call: newFailedCall(9, 10, timeout), Transaction: history.Transaction{Then: []history.Action{{Kind: history.ActionDelete, Keys: history.KeyRange{Start: objectKey}}}}},
			{Call: newCall(13, 14), HeaderRevision: 5, Results: []history.Result{{KeyValues: []history.KeyValue{register4}, Count: 1}}, Transaction: history.Transaction{
				Conditions: []history.Condition{{Key: registerKey, ModRevision: 2}},
				Then:       []history.Action{newPut(history.KeyValue{Key: registerKey, ValueHash: 50})},
				Else:       []history.Action{{Kind: history.ActionGet, Keys: history.KeyRange{Start: registerKey}}},
			}},
			{Call: newFailedCall(15, 16, timeout), Transaction: history.Transaction{Then: []history.Action{newPut(history.KeyValue{Key: objectKey, ValueHash: 60})}}},
		},
		Reads: []history.Read{
			{Call: newCall(9, 10), ReadRequest: history.ReadRequest{Keys: history.KeyRange{Start: registerKey}}, HeaderRevisions: []int64{4}, KeyValues: []history.KeyValue{register4}, Count: 1},
			{Call: newCall(5, 9), ReadRequest: history.ReadRequest{Keys: allKeys, IsStream: true}, HeaderRevisions: []int64{3, 3}, KeyValues: []history.KeyValue{lease3, object3, register2}, Count: 3},
			{Call: newFailedCall(5, 17, rpctypes.ErrGRPCCompacted), ReadRequest: history.ReadRequest{Keys: allKeys, IsStream: true}, KeyValues: []history.KeyValue{lease3, object3}},
			{Call: newCall(21, 22), ReadRequest: history.ReadRequest{Keys: allKeys, IsFinal: true}, HeaderRevisions: []int64{6}, KeyValues: []history.KeyValue{register4}, Count: 1},
			{Call: newCall(9, 10), ReadRequest: history.ReadRequest{Keys: allKeys, Revision: 3, Limit: 1}, HeaderRevisions: []int64{4}, KeyValues: []history.KeyValue{lease3}, Count: 3, HasMore: true},
		},
		Compactions: []history.Compaction{{Call: newCall(15, 16), Revision: 5}},
		WatchStreams: []history.WatchStream{
			{
				Call:    newFailedCall(0, 15, status.Error(codes.ResourceExhausted, "too slow: last_delivered_revision=4")),
				Watches: []history.Watch{{Keys: allKeys, ReturnsPrevious: true}},
				Responses: []history.WatchResponse{
					{WatchID: 1, HeaderRevision: 1, IsCreated: true},
					{WatchID: 1, HeaderRevision: 2, ReceiveTime: 2 * time.Second, Events: []history.Event{{KeyValue: register2}}},
					{WatchID: 1, HeaderRevision: 3, ReceiveTime: 4 * time.Second, Events: []history.Event{{KeyValue: lease3}, {KeyValue: object3}}},
					{WatchID: history.BroadcastWatchID, HeaderRevision: 3, ReceiveTime: 5 * time.Second},
					{WatchID: 1, HeaderRevision: 4, ReceiveTime: 8 * time.Second, Events: []history.Event{{KeyValue: register4, Previous: register2}}},
				},
			},
			{
				Call:    newFailedCall(17, 19, rpctypes.ErrGRPCStopped),
				Watches: []history.Watch{{Keys: allKeys, StartRevision: 4}},
				Responses: []history.WatchResponse{
					{WatchID: 1, IsCreated: true},
					{WatchID: 1, IsCanceled: true, CompactRevision: 5, CancelReason: "last_delivered_revision=3", ReceiveTime: 18 * time.Second},
				},
			},
		},
		LeaseOperations: []history.LeaseOperation{
			{Call: newCall(2, 3), Kind: history.LeaseGrant, Lease: 7, TTL: 10 * time.Second},
			{Call: newCall(9, 10), Kind: history.LeaseRenew, Lease: 7, TTL: 10 * time.Second},
		},
		Hashes:  []history.Hash{hash, hash},
		Backups: []history.Backup{{Call: newCall(9, 10), Revision: 4}, {Call: newFailedCall(13, 14, rpctypes.ErrGRPCNoLeader)}},
	}
}

func TestValidHistoryPassesAfterSaveAndLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.json.gz")
	require.NoError(t, newValidHistory().Save(path))
	loaded, err := history.Load(path)
	require.NoError(t, err)
	require.Equal(t, newValidHistory(), loaded)

	result := check.CheckHistory(loaded, check.Options{})
	require.Empty(t, result.Violations)
	for counter, expected := range (check.Counts{
		check.AcknowledgedWrites: 3, check.UnknownWrites: 3, check.AppliedUnknownWrites: 2, check.RegisterOperations: 4,
		check.CompactedStreams: 1, check.WatchEvents: 4, check.Evictions: 1, check.CompactedWatches: 1, check.LeaseExpiries: 1,
	}) {
		require.Equal(t, expected, result.Counts[counter], counter)
	}
}

func TestNextRoundAcceptsLateWriteOnlyOnce(t *testing.T) {
	next := check.CheckHistory(newValidHistory(), check.Options{}).Next
	late := history.KeyValue{Key: objectKey, ValueHash: 60, CreateRevision: 7, ModRevision: 7, Version: 1}
	next.Revisions = []history.Revision{{Number: 7, ReceiveTime: 30 * time.Second, Events: []history.Event{{KeyValue: late}}}}
	require.Empty(t, check.CheckHistory(next, check.Options{}).Violations)

	repeated := history.KeyValue{Key: registerKey, ValueHash: 40, CreateRevision: 2, ModRevision: 7, Version: 3}
	next.Revisions[0].Events[0].KeyValue = repeated
	requireViolation(t, next, check.Durability, "no request explains")
}

// startWatchAtCompaction makes the second watch ask for previous values from revision, and cancels it as compacted there.
func startWatchAtCompaction(h *history.History, revision int64) {
	stream := &h.WatchStreams[1]
	h.Compactions[0].Revision, h.Reads, h.Hashes = revision, nil, nil
	stream.Watches[0].StartRevision, stream.Watches[0].ReturnsPrevious = revision, true
	stream.Responses[1].CompactRevision, stream.Responses[1].CancelReason = revision+1, fmt.Sprint("last_delivered_revision=", revision-1)
}

func TestCompactedPreviousValueMayCancelAWatch(t *testing.T) {
	recorded := newValidHistory()
	startWatchAtCompaction(recorded, 4)
	require.Empty(t, check.CheckHistory(recorded, check.Options{}).Violations)
}

func requireViolation(t *testing.T, recorded *history.History, promise check.Promise, text string) {
	t.Helper()
	violations := check.CheckHistory(recorded, check.Options{}).Violations
	require.True(t, slices.ContainsFunc(violations, func(violation check.Violation) bool {
		return violation.Promise == promise && strings.Contains(violation.Description, text)
	}), "expected a violation of %s with %q, actual %v", promise, text, violations)
}

func TestEditedHistoryFails(t *testing.T) {
	getResponses := func(h *history.History) *[]history.WatchResponse { return &h.WatchStreams[0].Responses }
	for _, test := range []struct {
		name    string
		promise check.Promise
		text    string
		edit    func(*history.History)
	}{
		{"lost write", check.Durability, "is not in the history", func(h *history.History) {
			h.Writes[5].Error, h.Writes[5].IsSucceeded, h.Writes[5].HeaderRevision = nil, true, 7
		}},
		{"reused revision", check.Durability, "two writes", func(h *history.History) { h.Writes[1].HeaderRevision = 2 }},
		{"write applied twice", check.Durability, "applied twice", func(h *history.History) {
			h.Revisions = append(h.Revisions, history.Revision{Number: 7, ReceiveTime: time.Minute, Events: []history.Event{{KeyValue: history.KeyValue{Key: registerKey, ValueHash: 40, CreateRevision: 2, ModRevision: 7, Version: 3}}}})
		}},
		{"refused write applied", check.Durability, "was refused", func(h *history.History) { h.Writes[2].Error = newError(rpctypes.ErrGRPCRequestTooManyRequests) }},
		{"half a transaction", check.Durability, "is not the effect", func(h *history.History) { h.Revisions[1].Events = h.Revisions[1].Events[:1] }},
		{"deletion without a request", check.Durability, "no request explains", func(h *history.History) { h.Writes = slices.Delete(h.Writes, 3, 4) }},
		{"stale read", check.Linearizability, "stale read", func(h *history.History) {
			h.Reads[0].HeaderRevisions[0], h.Reads[0].KeyValues[0] = 3, h.Reads[1].KeyValues[2]
		}},
		{"old value under a new header", check.Linearizability, "Porcupine", func(h *history.History) { h.Reads[0].KeyValues[0] = h.Reads[1].KeyValues[2] }},
		{"write ordered before an earlier one", check.Linearizability, "took revision 2", func(h *history.History) { h.Writes[0].Call = newCall(5, 6) }},
		{"stale failed compare", check.Linearizability, "returned revision 4", func(h *history.History) { h.Writes[4].HeaderRevision = 4 }},
		{"wrong compare", check.Linearizability, "expected succeeded=true", func(h *history.History) { h.Writes[4].Conditions[0].ModRevision = 4 }},
		{"mixed revisions", check.RangeConsistency, "keys differ", func(h *history.History) { h.Reads[1].KeyValues[2] = h.Reads[0].KeyValues[0] }},
		{"truncated stream", check.RangeConsistency, "is missing", func(h *history.History) { h.Reads[1].KeyValues = h.Reads[1].KeyValues[:2] }},
		{"differing headers", check.RangeConsistency, "headers differ", func(h *history.History) { h.Reads[1].HeaderRevisions[1] = 4 }},
		{"skipped key before an error", check.RangeConsistency, "keys differ", func(h *history.History) { h.Reads[2].KeyValues = h.Reads[2].KeyValues[1:] }},
		{"compacted without a compaction", check.RangeConsistency, "no compaction", func(h *history.History) { h.Reads[2].EndTime = 14 * time.Second }},
		{"read below the compaction", check.RangeConsistency, "was compacted", func(h *history.History) { h.Reads[4].Call = newCall(17, 18) }},
		{"false future revision", check.RangeConsistency, "future", func(h *history.History) { h.Reads[4].Error = newError(rpctypes.ErrGRPCFutureRev) }},
		{"wrong count", check.RangeConsistency, "expected count=3", func(h *history.History) { h.Reads[4].Count = 1 }},
		{"gap", check.WatchDelivery, "expected event", func(h *history.History) { *getResponses(h) = slices.Delete(*getResponses(h), 1, 2) }},
		{"gap in a watch of one key", check.WatchDelivery, "precedes the event", func(h *history.History) {
			h.WatchStreams[0].Watches[0].Keys, *getResponses(h) = history.KeyRange{Start: registerKey}, slices.Delete(*getResponses(h), 1, 3)
		}},
		{"duplicate", check.WatchDelivery, "expected event", func(h *history.History) { *getResponses(h) = slices.Insert(*getResponses(h), 1, (*getResponses(h))[1]) }},
		{"split revision", check.WatchDelivery, "splits revision 3", func(h *history.History) { (*getResponses(h))[2].Events = (*getResponses(h))[2].Events[:1] }},
		{"early progress", check.WatchDelivery, "precedes the event", func(h *history.History) { (*getResponses(h))[3].HeaderRevision = 4 }},
		{"decreasing progress", check.WatchDelivery, "is below", func(h *history.History) { (*getResponses(h))[3].HeaderRevision = 2 }},
		{"header ahead of its events", check.WatchDelivery, "covers the undelivered", func(h *history.History) { (*getResponses(h))[1].HeaderRevision = 3 }},
		{"header behind its events", check.WatchDelivery, "below the last event", func(h *history.History) { (*getResponses(h))[1].HeaderRevision = 1 }},
		{"missing prev_kv", check.WatchDelivery, "expected event", func(h *history.History) { (*getResponses(h))[4].Events[0].Previous = history.KeyValue{} }},
		{"gap in the reference", check.WatchDelivery, "after revision 2", func(h *history.History) { h.Revisions = slices.Delete(h.Revisions, 1, 2) }},
		{"last delivered revision too high", check.WatchEviction, "was not delivered", func(h *history.History) { h.WatchStreams[0].Error.Message = "last_delivered_revision=5" }},
		{"last delivered revision too low", check.WatchEviction, "is past it", func(h *history.History) { h.WatchStreams[0].Error.Message = "last_delivered_revision=3" }},
		{"eviction without a revision", check.WatchEviction, "does not name", func(h *history.History) { h.WatchStreams[0].Error.Message = "too slow" }},
		{"silent end", check.WatchEviction, "without an error", func(h *history.History) { h.WatchStreams[0].Error = nil }},
		{"silent cancellation", check.WatchEviction, "has no error", func(h *history.History) { h.WatchStreams[1].Responses[1].CompactRevision = 0 }},
		{"false compaction", check.WatchEviction, "needed revision 5", func(h *history.History) { h.WatchStreams[1].Watches[0].StartRevision = 5 }},
		{"compaction of a previous value that never existed", check.WatchEviction, "compact_revision 4", func(h *history.History) {
			startWatchAtCompaction(h, 3)
		}},
		{"OOM kill", check.MemoryBudget, "out of memory", func(h *history.History) { h.Incidents = []history.Incident{{Kind: history.IncidentOutOfMemory}} }},
		{"error that repeats a write", check.RetryableErrors, "DeadlineExceeded", func(h *history.History) { h.Writes[5].Error = newError(rpctypes.ErrGRPCDeadlineExceeded) }},
		{"read refusal that is not retried", check.RetryableErrors, "too many", func(h *history.History) { h.Reads[2].Error = newError(rpctypes.ErrGRPCRequestTooManyRequests) }},
		{"early expiry", check.LeaseLifetime, "had expired", func(h *history.History) { h.LeaseOperations[1].Call = newCall(11, 12) }},
		{"no expiry", check.LeaseLifetime, "still exists", func(h *history.History) { h.Revisions = h.Revisions[:4] }},
		{"no recovery", check.Recovery, "unavailable", func(h *history.History) { h.Incidents = []history.Incident{{Kind: history.IncidentUnavailable}} }},
		{"write refused for lack of space", check.RetryableErrors, "space exceeded", func(h *history.History) { h.Writes[5].Error = newError(rpctypes.ErrGRPCNoSpace) }},
		{"data discarded for space", check.Recovery, "discarded", func(h *history.History) { h.Incidents = []history.Incident{{Kind: history.IncidentDiscardedData}} }},
		{"stale backup", check.BackupFreshness, "revision 4 was visible", func(h *history.History) { h.Backups[0].Revision = 3 }},
		{"member with other keys", check.Convergence, "keys differ", func(h *history.History) { h.Reads[3].KeyValues[0].ValueHash++ }},
		{"member with another hash", check.Convergence, "HashKV", func(h *history.History) { h.Hashes[1].Value++ }},
	} {
		t.Run(test.name, func(t *testing.T) {
			recorded := newValidHistory()
			test.edit(recorded)
			requireViolation(t, recorded, test.promise, test.text)
		})
	}
}
