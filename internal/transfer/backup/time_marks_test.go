package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
)

func TestMarkOfASlowReadCoversNoLaterTime(t *testing.T) {
	t.Parallel()
	getTime := time.UnixMilli
	slowRead := timeMark{StartTime: getTime(1000), Time: getTime(6000), Revision: 5}
	s := &segment{segmentRecord: segmentRecord{EndTime: getTime(7000), TimeMarks: []timeMark{
		{StartTime: getTime(900), Time: getTime(901), Revision: 5}, slowRead, {StartTime: getTime(6100), Time: getTime(6101), Revision: 300},
	}}}
	for milliseconds, expectedErr := range map[int64]error{1100: nil, 5000: ErrNotArchived, 6050: ErrNotArchived} {
		p := newArchiveReplayer(ExtractOptions{Point: Point{Time: getTime(milliseconds)}}, &catalog{}, Snapshot{}, "")
		require.ErrorIs(t, p.readTimeMarks(s, true), expectedErr, milliseconds)
		require.Equal(t, mvcc.Revision(5), p.target)
	}
}

func TestTimeOmitsAtMostATenthOfASecond(t *testing.T) {
	t.Parallel()
	getTime := time.UnixMilli
	for name, test := range map[string]struct {
		pointMilliseconds int64
		isStandby         bool
		base              Snapshot
		expectedErr       error
	}{
		"within the limit":             {pointMilliseconds: 1100},
		"beyond the limit":             {pointMilliseconds: 1101, expectedErr: ErrNotArchived},
		"standby within its limit":     {pointMilliseconds: 1500, isStandby: true},
		"standby beyond its limit":     {pointMilliseconds: 1501, isStandby: true, expectedErr: ErrNotArchived},
		"after a slow snapshot":        {pointMilliseconds: 5010, base: Snapshot{Revision: 6, Time: getTime(5000)}, expectedErr: ErrNotArchived},
		"after the last write of base": {pointMilliseconds: 5010, base: Snapshot{Revision: 300, Time: getTime(5000)}},
	} {
		s := &segment{segmentRecord: segmentRecord{EndTime: getTime(7000), TimeMarks: []timeMark{
			{StartTime: getTime(1000), Time: getTime(1001), Revision: 5, IsStandby: test.isStandby}, {StartTime: getTime(6100), Time: getTime(6101), Revision: 300},
		}}}
		p := newArchiveReplayer(ExtractOptions{Point: Point{Time: getTime(test.pointMilliseconds)}}, &catalog{}, test.base, "")
		require.ErrorIs(t, p.readTimeMarks(s, true), test.expectedErr, name)
	}
}

func TestIntervalEndsWithItsLastCompleteMark(t *testing.T) {
	t.Parallel()
	getTime := time.UnixMilli
	v := &verifier{}
	v.extendIntervals(segmentRecord{Index: 1, ChainIndex: 1, LastRevision: 1}, []Snapshot{{Revision: 1, Time: getTime(100)}})
	v.extendIntervals(segmentRecord{Index: 2, ChainIndex: 1, LastRevision: 5, EndTime: getTime(3000), TimeMarks: []timeMark{
		{StartTime: getTime(1000), Time: getTime(1001), Revision: 5}, {StartTime: getTime(1050), Time: getTime(1051), Revision: 6},
	}}, nil)
	v.extendIntervals(segmentRecord{Index: 3, ChainIndex: 3, LastRevision: 9, EndTime: getTime(9000)}, nil)
	require.Equal(t, []Interval{{FirstRevision: 1, LastRevision: 5, FirstTime: getTime(100), LastTime: getTime(1000)}}, v.intervals)
}
