package diskio_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/diskio/crashtest"
)

func TestPebbleOpensAfterCrashDuringManifestRotation(t *testing.T) {
	var crashes []vfs.FS
	fs := crashtest.NewFS(rand.New(rand.NewPCG(1, 0)), func(crashed vfs.FS, _ string) { crashes = append(crashes, crashed) })
	openDatabase := func(fs vfs.FS) *pebble.DB {
		database, err := pebble.Open("index", &pebble.Options{FS: diskio.WithOrderedMarkers(fs), DisableWAL: true, Logger: testLogger{t}})
		require.NoError(t, err)
		return database
	}
	// The first flush after each Open starts a new MANIFEST.
	for range 8 {
		database := openDatabase(fs)
		require.NoError(t, database.Set([]byte("key"), nil, pebble.NoSync))
		require.NoError(t, database.Flush())
		require.NoError(t, database.Close())
	}
	for _, crashed := range crashes {
		require.NoError(t, openDatabase(crashed).Close())
	}
}

type testLogger struct{ *testing.T }

func (testLogger) Infof(string, ...any) {}
