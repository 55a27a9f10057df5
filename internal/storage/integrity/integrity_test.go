package integrity

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// injectMediaErrors returns fs in which the selected operations fail with EIO.
func injectMediaErrors(fs vfs.FS, isSelected func(errorfs.Op) bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSelected(operation) {
			return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

func TestOnlyALastingErrorOfOneFileIsCorruption(t *testing.T) {
	isBadSector := func(operation errorfs.Op) bool {
		return operation.Path == "/file" && operation.Offset == rereadSizeBytes
	}
	for name, test := range map[string]struct {
		isSelected   func(errorfs.Op) bool
		duration     time.Duration
		isCorruption bool
	}{
		"bad sector":         {isBadSector, time.Hour, true},
		"single error":       {isBadSector, 0, false},
		"errors for 8 s":     {isBadSector, 8 * time.Second, false},
		"all reads fail":     {func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileReadAt }, time.Hour, false},
		"the disk is absent": {func(errorfs.Op) bool { return true }, time.Hour, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			memory, startTime := vfs.NewMem(), time.Now()
			require.NoError(t, diskio.ReplaceFile(memory, "/file", make([]byte, 3*rereadSizeBytes)))
			fs := injectMediaErrors(memory, func(operation errorfs.Op) bool {
				return time.Since(startTime) < test.duration && test.isSelected(operation)
			})
			err := ConfirmUnreadable(t.Context(), fs, "/", &os.PathError{Op: "read", Path: "/file", Err: syscall.EIO})
			require.ErrorIs(t, err, syscall.EIO, name)
			require.Equal(t, test.isCorruption, IsCorruption(err), name)
		})
	}
}

func TestOneFailedOperationOfAnInspectionIsNotCorruption(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMem()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: memory}})
	for number := range 4 {
		// Long keys give the index a manifest of several blocks.
		f.Put(strings.Repeat(fmt.Sprint(number), 8000), "value")
		f.Put("overwritten", "first")
		f.Put("overwritten", "second")
		if f.Flush(); number == 1 {
			f.UpgradeFormat()
		}
	}
	f.Close()
	for failedNumber := int64(1); ; failedNumber++ {
		var operationCount atomic.Int64
		fs := injectMediaErrors(memory, func(errorfs.Op) bool { return operationCount.Add(1) == failedNumber })
		err := InspectGeneration(fs, "/", 4<<20, func(store *mvcc.Store) error { return store.VerifyValues(t.Context(), func(int64) {}) })
		require.False(t, IsCorruption(err), "operation %d: %v", failedNumber, err)
		if operationCount.Load() < failedNumber {
			require.NoError(t, err)
			require.Greater(t, failedNumber, int64(50))
			return
		}
	}
}
