package backup_test

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/backup"
)

func TestExtractedFileHasOneCopyOfEachValue(t *testing.T) {
	t.Parallel()
	f, value, random := newFixture(t), make([]byte, 256<<10), rand.NewChaCha8([32]byte{})
	putValue := func() backup.Point {
		_, _ = random.Read(value) // It never fails.
		return backup.Point{Revision: f.putKey("key", string(value))}
	}
	putValue()
	snapshotPoint := putValue()
	stopRecording := f.startRecording()
	segmentPoint := putValue()
	f.waitUntilArchived()
	stopRecording()

	for _, point := range []backup.Point{snapshotPoint, segmentPoint} {
		for name, edit := range map[string]func(*backup.ExtractOptions){
			"Replay": func(*backup.ExtractOptions) {}, "ReplaySelectively": (*backup.ExtractOptions).DenySnapshotCopy,
		} {
			path, _, err := extractPoint(t, f.options.Store, point, edit)
			require.NoError(t, err)
			output, err := os.Stat(path)
			require.NoError(t, err)
			require.Less(t, output.Size(), int64(len(value)*3/2), "%s to revision %d", name, point.Revision)
			require.Equal(t, readKeys(t, f.client, point.Revision), readFileKeys(t, path))
		}
	}
}
