package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
)

// newRecoveredHistory ends with a correct recovery of revision 3, at revision 100.
func newRecoveredHistory() *history.History {
	recorded := newValidHistory()
	recorded.Recovery = &history.Recovery{
		LowestRevision: 3,
		FirstRead:      history.Read{HeaderRevisions: []int64{100}, KeyValues: slices.Clone(recorded.Reads[1].KeyValues)},
		RepeatedReads:  []history.Read{{Call: newFailedCall(0, 1, rpctypes.ErrGRPCCompacted)}},
		ResumedWatches: []history.WatchStream{{
			Watches: []history.Watch{{StartRevision: 7}}, Responses: []history.WatchResponse{{IsCreated: true}, {IsCanceled: true, CompactRevision: 100}},
		}},
	}
	return recorded
}

func TestNextRoundBeginsWithTheRecoveredKeys(t *testing.T) {
	recorded := newRecoveredHistory()
	result := check.CheckHistory(recorded, check.Options{})
	require.Empty(t, result.Violations)
	require.EqualValues(t, 3, result.Counts[check.UndoneRevisions])
	require.EqualValues(t, 100, result.Next.InitialRevision)
	require.Equal(t, recorded.Recovery.FirstRead.KeyValues, result.Next.InitialState)
}

func TestEditedRecoveryFails(t *testing.T) {
	for _, test := range []struct {
		name    string
		promise check.Promise
		text    string
		edit    func(*history.Recovery)
	}{
		{"data that is too old", check.Durability, "not those of any revision", func(r *history.Recovery) { r.LowestRevision = 4 }},
		{"lost key", check.Durability, "not those of any revision", func(r *history.Recovery) { r.FirstRead.KeyValues = r.FirstRead.KeyValues[:2] }},
		{"reused revision", check.UniqueRevisions, "serves revision 6", func(r *history.Recovery) { r.FirstRead.HeaderRevisions[0] = 6 }},
		{"silent watch", check.UniqueRevisions, "did not end as compacted", func(r *history.Recovery) { r.ResumedWatches[0].Responses = r.ResumedWatches[0].Responses[:1] }},
		{"low compact_revision", check.UniqueRevisions, "did not end as compacted", func(r *history.Recovery) { r.ResumedWatches[0].Responses[1].CompactRevision = 5 }},
		{"readable old revision", check.UniqueRevisions, "did not fail as compacted", func(r *history.Recovery) { r.RepeatedReads[0].Error = nil }},
	} {
		t.Run(test.name, func(t *testing.T) {
			recorded := newRecoveredHistory()
			test.edit(recorded.Recovery)
			requireViolation(t, recorded, test.promise, test.text)
		})
	}
}

// The Puts of the values 40 and 41 were pending at revision 3, and that of 50 began later.
func TestForcedRecoveryMayIncludeOnlyPendingWrites(t *testing.T) {
	newHistory := func(isForced bool, valueHash uint64) *history.History {
		recorded := newRecoveredHistory()
		register := &recorded.Recovery.FirstRead.KeyValues[2]
		recorded.Recovery.IsForced, register.ValueHash, register.ModRevision, register.Version = isForced, valueHash, 5, 2
		replaced := history.KeyValue{Key: "/t/replaced", ValueHash: 41, CreateRevision: 4, ModRevision: 4, Version: 1}
		recorded.Recovery.FirstRead.KeyValues = append(recorded.Recovery.FirstRead.KeyValues, replaced)
		recorded.Writes = append(recorded.Writes, history.Write{Call: newFailedCall(5, 6, rpctypes.ErrGRPCTimeout), Transaction: history.Transaction{Then: []history.Action{newPut(replaced)}}})
		return recorded
	}
	require.Empty(t, check.CheckHistory(newHistory(true, 40), check.Options{}).Violations)
	lostKey, oldData := newHistory(true, 40), newRecoveredHistory()
	lostKey.Recovery.FirstRead.KeyValues = lostKey.Recovery.FirstRead.KeyValues[:2]
	oldData.Recovery.IsForced, oldData.Recovery.LowestRevision = true, 4
	for name, recorded := range map[string]*history.History{
		"restore": newHistory(false, 40), "later write": newHistory(true, 50), "unknown value": newHistory(true, 1), "lost key": lostKey, "data that is too old": oldData,
	} {
		t.Run(name, func(t *testing.T) { requireViolation(t, recorded, check.Durability, "not those of any revision") })
	}
}

// Each case loses registerKey, which revision 2 wrote, from a forced recovery of revision 3.
func TestOnlyAPossibleDeleteExplainsAMissingKey(t *testing.T) {
	deleteKey := history.Transaction{Then: []history.Action{{Kind: history.ActionDelete, Keys: history.KeyRange{Start: registerKey}}}}
	timedOut := newFailedCall(5, 6, rpctypes.ErrGRPCTimeout)
	newHistory := func(write history.Write) *history.History {
		recorded := newRecoveredHistory()
		recorded.Writes, recorded.Recovery.IsForced = append(recorded.Writes, write), true
		recorded.Recovery.FirstRead.KeyValues = recorded.Recovery.FirstRead.KeyValues[:2]
		return recorded
	}
	require.Empty(t, check.CheckHistory(newHistory(history.Write{Call: timedOut, Transaction: deleteKey}), check.Options{}).Violations)
	for name, write := range map[string]history.Write{
		"refused before the revision": {Call: newFailedCall(1, 2, rpctypes.ErrGRPCRequestTooManyRequests), Transaction: deleteKey},
		"sent after later revisions":  {Call: newFailedCall(21, 22, rpctypes.ErrGRPCTimeout), Transaction: deleteKey},
		"false condition":             {Call: timedOut, Transaction: history.Transaction{Conditions: []history.Condition{{Key: registerKey}}, Then: deleteKey.Then}},
		"branch that is not taken":    {Call: timedOut, Transaction: history.Transaction{Conditions: []history.Condition{{Key: objectKey, ModRevision: 3}}, Then: []history.Action{{Kind: history.ActionGet, Keys: history.KeyRange{Start: registerKey}}}, Else: deleteKey.Then}},
		"range with remaining keys":   {Call: timedOut, Transaction: history.Transaction{Then: []history.Action{{Kind: history.ActionDelete, Keys: history.NewPrefixRange("/t/")}}}},
		"transaction without its put": {Call: timedOut, Transaction: history.Transaction{Then: []history.Action{newPut(history.KeyValue{Key: "/t/new", ValueHash: 70}), deleteKey.Then[0]}}},
	} {
		t.Run(name, func(t *testing.T) {
			requireViolation(t, newHistory(write), check.Durability, "not those of any revision")
		})
	}
}

// The delete of objectKey timed out and was applied at revision 5, so it cannot also have removed the version of revision 7.
func TestAppliedDeleteDoesNotExplainALaterLoss(t *testing.T) {
	recorded := newRecoveredHistory()
	recovered := slices.Clone(recorded.Reads[0].KeyValues)
	object7 := history.KeyValue{Key: objectKey, ValueHash: 60, CreateRevision: 7, ModRevision: 7, Version: 1}
	recorded.Revisions = append(recorded.Revisions, history.Revision{Number: 7, ReceiveTime: 30 * time.Second, Events: []history.Event{{KeyValue: object7}}})
	recorded.Reads, recorded.Recovery.IsForced, recorded.Recovery.LowestRevision = nil, true, 7
	recorded.Recovery.FirstRead.KeyValues = append([]history.KeyValue{object7}, recovered...)
	require.Empty(t, check.CheckHistory(recorded, check.Options{}).Violations)
	recorded.Recovery.FirstRead.KeyValues = recovered
	requireViolation(t, recorded, check.Durability, "not those of any revision")
}
