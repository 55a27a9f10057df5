package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

func TestQueueOrder(t *testing.T) {
	for name, testCase := range map[string]struct {
		cohorts                      []Cohort
		revisions, expectedRevisions []mvcc.Revision
	}{
		"live loads in order of arrival":         {[]Cohort{Live, Live, Live}, []mvcc.Revision{30, 10, 20}, []mvcc.Revision{30, 10, 20}},
		"a watcher that fell behind comes first": {[]Cohort{3, 3, 3}, []mvcc.Revision{30, 20, 10}, []mvcc.Revision{10, 20, 30}},
		"cohorts take turns":                     {[]Cohort{3, 3, 5, 5}, []mvcc.Revision{40, 30, 20, 10}, []mvcc.Revision{30, 10, 40, 20}},
	} {
		q := queue{wakeup: wait.NewSignal()}
		for index, cohort := range testCase.cohorts {
			q.addEntries(queueEntry{load: new(Load), from: mvcc.Sequence{Revision: testCase.revisions[index]}, cohort: cohort})
		}
		isRelated := func(_, _ *queueEntry) bool { return true }
		var revisions []mvcc.Revision
		for entry, taken := q.takeEntries(nil, isRelated); len(taken) > 0; entry, taken = q.takeEntries(nil, isRelated) {
			revisions = append(revisions, entry.from.Revision)
			require.Equal(t, []queueEntry{entry}, q.returnEntries(taken, entry.from, entry.from.GetSuccessor()), name)
		}
		require.Equal(t, testCase.expectedRevisions, revisions, name)
	}
}
