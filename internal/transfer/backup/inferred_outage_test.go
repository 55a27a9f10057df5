package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/backup/objectstore"
	"levee.example/levee/internal/write/changes"
)

func TestUntimedUsersOfRelease040MakeALongSegmentAnOutage(t *testing.T) {
	t.Parallel()
	getTime := func(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }
	previous := segmentRecord{Index: 1, ChainIndex: 1, LastRevision: 5, EndTime: getTime(100)}
	for name, test := range map[string]struct {
		change   changes.Change
		isOutage bool
	}{
		"users":       {changes.Change{Kind: changes.SetAuth}, true},
		"tenants":     {changes.Change{Kind: changes.SetTenants}, true},
		"timed users": {changes.Change{Kind: changes.SetAuth, Version: getTime(119).UnixMicro()}, false},
		"key":         {changes.Change{Kind: changes.Delete, Revision: 6, Key: []byte("key")}, false},
	} {
		store, err := objectstore.Open(t.TempDir(), "")
		require.NoError(t, err)
		writer, err := newSegmentWriter()
		require.NoError(t, err)
		require.NoError(t, writer.beginSegment(t.TempDir()))
		require.NoError(t, writer.addChange(test.change))
		file, err := writer.endSegment(segmentRecord{
			Index: 2, ChainIndex: 1, AfterRevision: 5, LastRevision: 6, EndTime: getTime(120), TimeMarks: []timeMark{{Time: getTime(101), Revision: 5}, {Time: getTime(119), Revision: 5}},
		})
		require.NoError(t, err)
		content, err := getFileSection(file)
		require.NoError(t, err)
		require.NoError(t, store.CreateObject(t.Context(), segmentIndex(2).getName(), content))
		require.NoError(t, file.Close())

		for seconds, isRefused := range map[int64]bool{103: false, 110: test.isOutage} {
			p := newArchiveReplayer(ExtractOptions{Point: Point{Time: getTime(seconds)}}, &catalog{}, Snapshot{firstIndex: 1, Revision: 5}, "")
			p.previous = previous
			err = readSegment(t.Context(), store, t.TempDir(), 2, func(s *segment) error { return p.readTimeMarks(s, true) })
			if isRefused {
				require.ErrorIs(t, err, ErrNotArchived, name)
			} else {
				require.NoError(t, err, name)
			}
		}
		v := &verifier{store: store, directory: t.TempDir(), previous: previous}
		require.Equal(t, test.isOutage, v.verifySegment(t.Context(), 2).OutageTime.Equal(previous.EndTime), name)
	}
}
