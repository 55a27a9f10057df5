package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/diskio/crashtest"
)

// history has the last durable model, followed by those appended since.
type history []model

func (h history) getLatest() model { return h[len(h)-1] }

// requireRecovers opens the log and returns the model of h that it equals.
func (h history) requireRecovers(t *testing.T, options Options, description string) (*Log, model) {
	options.Directory = testDirectory
	l, err := Open(options)
	require.NoError(t, err, description)
	i := slices.IndexFunc(h, func(m model) bool { return m.state == l.GetState() })
	require.GreaterOrEqual(t, i, 0, "%s: recovered %+v, but %+v was durable", description, l.GetState(), h[0].state)
	requireLogEquals(t, h[i], l)
	return l, h[i]
}

func TestCrashAtEveryOperationKeepsSyncedBatches(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			options := Options{SegmentSizeBytes: 30_000, CacheSizeBytes: 1}
			models := history{{}}
			keptIndex := uint64(1)
			fs := crashtest.NewFS(rand.New(rand.NewPCG(seed, 1)), func(crashed vfs.FS, operation string) {
				crashedOptions := Options{FS: crashed, SegmentSizeBytes: options.SegmentSizeBytes}
				l, recovered := models.requireRecovers(t, crashedOptions, operation)
				require.LessOrEqual(t, l.GetFirstIndex(), keptIndex, operation)
				// The torn write must not reappear behind later entries.
				entries, next := recovered.generateAppend(rand.New(rand.NewPCG(seed, 2)), 10)
				require.NoError(t, l.Append(entries, next.state))
				require.NoError(t, l.Close())
				l, _ = history{next}.requireRecovers(t, crashedOptions, operation)
				require.NoError(t, l.Close())
			})
			options.FS = fs
			l := openLog(t, options)
			for range 70 {
				switch random.IntN(12) {
				case 0:
					// A process crash loses no written data, and recovery syncs it.
					l.abandonWriter()
					l = openLog(t, options)
					models = history{models.getLatest()}
				case 1:
					l.isPreallocating.Store(seed%2 == 0)
					keptIndex = max(keptIndex, models[0].state.Commit)
					require.NoError(t, l.DeleteSegmentsBefore(l.GetSegmentID(keptIndex)))
				case 5:
					if l.writer.spare == nil {
						l.writer.spare = l.prepareSpareFile()
						<-l.writer.spare.done
					}
				case 2, 3, 4:
					require.NoError(t, l.Sync())
					models = history{models.getLatest()}
				default:
					// Batches span several 4 KiB blocks, which a crash keeps independently.
					entries, next := models.getLatest().generateAppend(random, 3000)
					models = append(models, next)
					require.NoError(t, l.Append(entries, next.state))
				}
			}
			require.NoError(t, l.Close())
			models = history{models.getLatest()}
			fs.Crash("after Close")
		})
	}
}

func TestWriteErrorIsPermanentAndLosesNoSyncedBatch(t *testing.T) {
	for failingOperation := 1; ; failingOperation++ {
		memory := vfs.NewCrashableMem()
		errInjected := errors.New("injected error")
		operationCount := 0
		toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount == failingOperation {
				return errInjected
			}
			return nil
		})}
		l := openLog(t, Options{FS: errorfs.Wrap(memory, toggle), SegmentSizeBytes: 1000})
		toggle.On()
		random := rand.New(rand.NewPCG(1, 0))
		models := history{{}}
		var err error
		for i := 0; i < 20 && err == nil; i++ {
			entries, next := models.getLatest().generateAppend(random, 200)
			models = append(models, next)
			if err = errors.Join(l.Append(entries, next.state), l.Sync()); err == nil {
				models = history{next}
			}
		}
		if err == nil {
			require.Greater(t, failingOperation, 40)
			return
		}
		require.ErrorIs(t, l.Append(nil, State{}), errInjected)
		require.ErrorIs(t, l.Sync(), errInjected)
		require.ErrorIs(t, l.Close(), errInjected)
		for _, fs := range []vfs.FS{memory.CrashClone(vfs.CrashCloneCfg{}), memory} {
			recovered, _ := models.requireRecovers(t, Options{FS: fs}, fmt.Sprint("error at operation ", failingOperation))
			require.NoError(t, recovered.Close())
		}
	}
}

func TestRestartAfterFailedSyncRecoversOnlyDurableBatches(t *testing.T) {
	fs := crashtest.NewFailingSyncFS()
	l, synced := writeSyncedLog(t, Options{FS: fs}, 3)
	entries, unsynced := synced.generateAppend(rand.New(rand.NewPCG(1, 0)), 100_000)
	require.NoError(t, l.Append(entries, unsynced.state))
	fs.FailNextSync()
	require.Error(t, l.Sync())

	_, recovered := history{synced, unsynced}.requireRecovers(t, Options{FS: fs}, "restart")
	require.NoError(t, fs.DropPageCache())
	history{recovered}.requireRecovers(t, Options{FS: fs}, "reboot")
}

// writeSyncedLog writes batchCount batches, each with its own Sync, and leaves the log open.
func writeSyncedLog(t testing.TB, options Options, batchCount int) (*Log, model) {
	l := openLog(t, options)
	random := rand.New(rand.NewPCG(3, 0))
	var expected model
	for range batchCount {
		var entries []*raftpb.Entry
		entries, expected = expected.generateAppend(random, 20)
		require.NoError(t, l.Append(entries, expected.state))
		require.NoError(t, l.Sync())
	}
	return l, expected
}

func flipBit(t *testing.T, fs vfs.FS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	var value [1]byte
	_, err = file.ReadAt(value[:], offset)
	require.NoError(t, err)
	value[0] ^= 1 << (offset % 8)
	_, err = file.WriteAt(value[:], offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestEveryBitFlipIsDetectedOrHarmless(t *testing.T) {
	fs := vfs.NewCrashableMem()
	written, expected := writeSyncedLog(t, Options{FS: fs, SegmentSizeBytes: 1000}, 16)
	require.NoError(t, written.Close())
	require.Greater(t, len(written.catalog.segments), 2)
	for _, s := range written.catalog.segments {
		for offset := range s.sizeBytes {
			damaged := fs.CrashClone(vfs.CrashCloneCfg{})
			flipBit(t, damaged, s.path, offset)
			l, err := Open(Options{FS: damaged, Directory: testDirectory})
			if s == written.catalog.getLastSegment() && offset < s.sizeBytes-stateRecordSizeBytes {
				require.ErrorIs(t, err, ErrCorrupt, "offset %d of the last segment", offset)
			}
			if err == nil {
				_, err = readAllEntries(l, testReadSizeBytes)
			}
			if err != nil {
				require.ErrorIs(t, err, ErrCorrupt, "offset %d of %s", offset, s.path)
				continue
			}
			requireLogEquals(t, expected, l)
		}
	}
}

func TestDamageBeforeLastSyncIsNotATornWrite(t *testing.T) {
	// The record that proves the sync is placed across the end of the first scan buffer.
	for shift := 0; shift < 250; shift += 7 {
		l := openLog(t, Options{FS: vfs.NewMem()})
		for i, sizeBytes := range []int{5, 5, scanBufferSizeBytes - shift} {
			require.NoError(t, l.Append([]*raftpb.Entry{newEntry(uint64(i+1), 1, make([]byte, sizeBytes))}, State{Term: 1}))
			require.NoError(t, l.Sync())
		}
		second, err := l.ReadEntries(2, 3, 0)
		require.NoError(t, err)
		flipBit(t, l.options.FS, l.getLastSegment().path, second[0].DataPosition.GetOffset())
		_, err = Open(l.options)
		require.ErrorIs(t, err, ErrCorrupt, "shift=%d", shift)
	}
}

func TestMissingOrShortSegmentIsCorruption(t *testing.T) {
	fs := vfs.NewCrashableMem()
	written, _ := writeSyncedLog(t, Options{FS: fs, SegmentSizeBytes: 1000}, 30)
	require.NoError(t, written.Close())
	middle := written.catalog.segments[1]
	for name, damage := range map[string]func(vfs.FS) error{
		"missing": func(fs vfs.FS) error { return fs.Remove(middle.path) },
		"short": func(fs vfs.FS) error {
			return diskio.ReplaceFile(fs, middle.path, readFile(t, fs, middle.path)[:middle.sizeBytes-1])
		},
		"empty":    func(fs vfs.FS) error { return diskio.ReplaceFile(fs, middle.path, nil) },
		"misnamed": func(fs vfs.FS) error { return fs.Rename(written.catalog.segments[0].path, middle.path) },
		"foreign": func(fs vfs.FS) error {
			other, _ := writeSyncedLog(t, Options{FS: fs, Directory: "other", SegmentSizeBytes: 1000}, 30)
			return fs.Rename(other.catalog.segments[1].path, middle.path)
		},
	} {
		damaged := fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, damage(damaged))
		_, err := Open(Options{FS: damaged, Directory: testDirectory})
		require.ErrorIs(t, err, ErrCorrupt, name)
	}
}

func TestUnknownVersionIsNotCorruption(t *testing.T) {
	fs := vfs.NewMem()
	preamble := appendPreamble(nil, 1, 7)[:preambleSizeBytes-4]
	byteOrder.PutUint32(preamble[len(segmentMagic):], formatVersion+1)
	preamble = byteOrder.AppendUint32(preamble, crc32.Checksum(preamble, castagnoli))
	require.NoError(t, fs.MkdirAll(testDirectory, 0o700))
	require.NoError(t, diskio.ReplaceFile(fs, fs.PathJoin(testDirectory, formatSegmentName(1)), preamble))
	_, err := Open(Options{FS: fs, Directory: testDirectory})
	require.ErrorIs(t, err, ErrUnsupportedVersion)
	require.NotErrorIs(t, err, ErrCorrupt)
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return contents
}
