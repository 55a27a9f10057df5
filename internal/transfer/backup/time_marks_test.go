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
	for milliseconds, expectedErr := range map[int64]error{1200: nil, 5000: ErrNotArchived, 6050: ErrNotArchived} {
		p := newPlayer(ExtractOptions{Point: Point{Time: getTime(milliseconds)}}, &catalog{}, Snapshot{}, "")
		require.ErrorIs(t, p.readTimeMarks(s, true), expectedErr, milliseconds)
		require.Equal(t, mvcc.Revision(5), p.target)
	}
}
