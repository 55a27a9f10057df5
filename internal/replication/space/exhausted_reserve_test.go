package space

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/storage/mvcc"
)

const failedStartMessage = "the start finds no space"

func fillDiskAndRestart(t *testing.T, fs *allocatingFS) {
	fs.fillDisk()
	restarted, err := OpenDisk(fs, "/", slog.New(slog.DiscardHandler))
	require.NoError(t, err, failedStartMessage)
	require.NoError(t, diskio.ReplaceFile(restarted.WrapDirectoryFS(fs), "/identity", []byte("content")), failedStartMessage)
}

func TestMemberStartsRepeatedlyWhileAnotherProgramFillsTheDisk(t *testing.T) {
	t.Parallel()
	runForEachLimit(t, mvcc.DeletionSizes{}, func(t *testing.T, disk *Disk, fs *allocatingFS) {
		flushUntilFull(t, disk, fs)
		for range 20 {
			fillDiskAndRestart(t, fs)
		}
	})
}

func TestLogLeavesPartOfTheReserveForAStart(t *testing.T) {
	t.Parallel()
	runForEachLimit(t, mvcc.DeletionSizes{}, func(t *testing.T, disk *Disk, fs *allocatingFS) {
		flushUntilFull(t, disk, fs)
		segment, err := disk.WrapLogFS(fs).Create("/segment", "")
		for block := make([]byte, 64<<10); err == nil; {
			_, err = segment.WriteAt(block, 0)
		}
		require.ErrorIs(t, err, fs.limitError)
		fillDiskAndRestart(t, fs)
	})
}
