package index

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/resource/budget"
)

type unlimitedDisk struct{}

func (unlimitedDisk) GetMaxStepBytes() int64      { return 64 << 20 }
func (unlimitedDisk) GetWorkingSpaceBytes() int64 { return math.MaxInt64 }

func openTestIndex(t *testing.T) *Index {
	cache, failTest := NewCache(budget.NewFixedCache(32<<20)), func(err error) { t.Error(err) }
	t.Cleanup(cache.Close)
	x, err := Open(Options{
		FS: vfs.NewMem(), Directory: "index", MemoryBytes: 64 << 20, Cache: cache, Disk: unlimitedDisk{},
		OnBackgroundError: failTest, OnFatalError: failTest, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, x.Close()) })
	return x
}

// Pebble starts its compactions while the index is still being opened.
func TestVerificationSkipsATableThatACompactionHasDeleted(t *testing.T) {
	t.Parallel()
	x, rowKey := openTestIndex(t), []byte{'a', PrefixTerminator}
	require.NoError(t, errors.Join(x.Set(rowKey, nil, pebble.NoSync), x.Flush()))
	levels, err := x.SSTables()
	require.NoError(t, err)
	table := &slices.Concat(levels...)[0]

	require.NoError(t, errors.Join(x.Set(rowKey, nil, pebble.NoSync), x.Compact(t.Context(), rowKey, []byte{'b', PrefixTerminator}, false)))
	require.Eventually(t, func() bool {
		_, err := x.options.FS.Stat(fmt.Sprintf("%s/%s.sst", x.options.Directory, table.BackingSSTNum))
		return errors.Is(err, fs.ErrNotExist)
	}, time.Minute, time.Millisecond)
	require.NoError(t, x.verifyTableBounds(table))
}
