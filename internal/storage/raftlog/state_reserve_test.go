package raftlog

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/diskio"
)

// fillableFS gives its new files no further blocks while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull bool
}

type fillableFile struct {
	vfs.File
	fs             *fillableFS
	allocatedBytes int64
}

func (f *fillableFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return &fillableFile{File: file, fs: f}, err
}

func (f *fillableFile) Preallocate(offset, sizeBytes int64) error {
	if f.fs.isFull && offset+sizeBytes > f.allocatedBytes {
		return syscall.ENOSPC
	}
	f.allocatedBytes = max(f.allocatedBytes, diskio.AlignUp(offset+sizeBytes))
	return nil
}

func (f *fillableFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.Preallocate(offset, int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func TestVotesAreStoredWithoutFreeSpace(t *testing.T) {
	const voteCount = 500
	for name, entryCount := range map[string]uint64{"new segment": 1, "extended segment": 3, "full segment": 4, "second segment": 5} {
		t.Run(name, func(t *testing.T) {
			fs := &fillableFS{FS: vfs.NewMem()}
			options := Options{FS: fs, Directory: "log", SegmentSizeBytes: 1 << 20}
			l := openLog(t, options)
			for index := range entryCount {
				entry := &raftpb.Entry{Index: new(index + 1), Term: new(uint64(1)), Data: make([]byte, options.SegmentSizeBytes/4)}
				require.NoError(t, l.Append([]*raftpb.Entry{entry}, State{Term: 1}))
			}
			fs.isFull = true
			for term := uint64(1); term <= voteCount; term++ {
				require.NoError(t, l.Append(nil, State{Term: term, Vote: 7}))
				require.NoError(t, l.Sync())
			}
			require.NoError(t, l.Reopen(options.Directory))
			require.Equal(t, State{Term: voteCount, Vote: 7}, l.GetState())
			require.Equal(t, entryCount, l.GetLastIndex())
		})
	}
}
