package mvcc_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
	"levee.example/levee/internal/storage/raftlog"
)

func generateRandomBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.Read(data) // It never fails.
	return data
}

func newSmallSegmentFixture(t *testing.T, options mvcc.Options) *mvcctest.Fixture {
	return mvcctest.New(t, mvcctest.Options{Store: options, Log: raftlog.Options{SegmentSizeBytes: 4 << 10}})
}

func TestAppendKeyValueEqualsProtobuf(t *testing.T) {
	for _, value := range [][]byte{nil, []byte("v"), generateRandomBytes(20_000)} {
		for _, lease := range []mvcc.LeaseID{0, 7, -1} {
			for omit := range mvcc.OmitValue | mvcc.OmitLease + 1 {
				version := mvcc.Version{
					Key: []byte("k\x00"), Sequence: mvcc.Sequence{Revision: 1 << 40}, CreateRevision: 128, VersionNumber: 3, Lease: lease, ValueSizeBytes: len(value),
				}
				message := &mvccpb.KeyValue{Key: version.Key, ModRevision: 1 << 40, CreateRevision: 128, Version: 3}
				if omit&mvcc.OmitValue == 0 {
					message.Value = value
				}
				if omit&mvcc.OmitLease == 0 {
					message.Lease = int64(lease)
				}
				expected, err := proto.Marshal(message)
				require.NoError(t, err)
				require.Equal(t, expected, version.AppendKeyValue(nil, value, omit))
				require.Equal(t, len(expected), version.GetEncodedSizeBytes(omit))
			}
		}
	}
}

// The events of the compaction revision keep their deletions (etcd issue 18089) and their previous
// values (etcd issue 10681), whether the copier skipped those values or not.
func TestCompactionKeepsEventsOfItsRevision(t *testing.T) {
	for _, operation := range []mvcctest.Operation{mvcctest.NewDelete([]byte("a")), mvcctest.NewPut([]byte("a"), []byte("new"))} {
		for _, isCopied := range []bool{false, true} {
			f := newSmallSegmentFixture(t, mvcc.Options{})
			f.Put("a", "first")
			oldValue := generateRandomBytes(5000)
			f.Apply(mvcctest.NewPut([]byte("a"), oldValue))
			if isCopied {
				f.Flush()
			}
			revision := f.Apply(operation)
			f.Put("b", "later")
			f.CompactPhysically(revision)
			for range 2 {
				events, err := readEvents(f.Store, revision, revision+1)
				require.NoError(t, err)
				require.Equal(t, f.Model.GetEvents(mvcc.KeyRange{}, revision, revision+1), events)
				require.Equal(t, oldValue, events[0].Previous.Value)
				_, err = readEvents(f.Store, revision-1, revision+1)
				require.ErrorIs(t, err, mvcc.ErrCompacted)
				f.Restart()
			}
		}
	}
}

func TestSameKeyTwiceInOneRevision(t *testing.T) {
	f, key := mvcctest.New(t, mvcctest.Options{}), []byte("key")
	f.Put("key", "before")
	revision := f.Apply(mvcctest.NewPut(key, []byte("first")), mvcctest.NewDelete(key), mvcctest.NewPut(key, []byte("second")), mvcctest.NewPut(key, []byte("third")))
	events, err := readEvents(f.Store, revision, revision)
	require.NoError(t, err)
	require.Len(t, events, 4)
	for subRevision, expectedNumber := range []int64{2, 0, 1, 2} {
		require.Equal(t, "before", string(events[subRevision].Previous.Value))
		version, isLive, err := f.Store.GetVersion(key, mvcc.Sequence{Revision: revision, SubRevision: uint32(subRevision)})
		require.NoError(t, err)
		require.Equal(t, expectedNumber > 0, isLive)
		require.Equal(t, expectedNumber, version.VersionNumber)
	}
	f.CompactPhysically(f.Put("other", ""))
	requireEqualToModel(t, f.Store, f.Model)
}

func TestCompactionRemovesEverythingThatWasDeleted(t *testing.T) {
	f, w := newSmallSegmentFixture(t, mvcc.Options{}), newWorkload(3)
	for batchIndex := range 100 {
		if f.ApplyBatch(w.generateBatch()...); batchIndex%20 == 0 {
			f.Flush()
		}
	}
	f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{}))
	f.CompactPhysically(f.Put("last", ""))
	require.Equal(t, map[byte]int{'e': 1, 'k': 1}, mvcc.CountDataRows(t, f.Store))
	require.Less(t, f.Store.GetSizeBytes(), int64(8<<10))
	require.Less(t, f.Log.GetSizeBytes(), int64(64<<10))
}

func TestDefragmentFreesWhatTheCompactionRevisionDeleted(t *testing.T) {
	t.Parallel()
	f := newSmallSegmentFixture(t, mvcc.Options{IndexBytes: 1 << 20, PinTimeout: time.Hour})
	const keyCount = 1000
	for batchIndex := range 2 {
		var puts []mvcctest.Operation
		for number := range keyCount / 2 {
			puts = append(puts, mvcctest.NewPut(fmt.Appendf(nil, "key%d-%03d", batchIndex, number), generateRandomBytes(2000)))
		}
		// The second batch stays in the log, because the deletion is in its copy window.
		if f.Apply(puts...); batchIndex == 0 {
			f.Flush()
		}
	}
	revision := f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{}))
	pin, err := f.Store.AcquirePin(revision)
	require.NoError(t, err)
	f.Compact(revision)
	require.NoError(t, f.Store.Defragment(t.Context()))
	f.DeleteFreeSegments()
	require.NoError(t, compareEvents(f.Store, f.Model, revision, revision))

	pin.Release()
	require.NoError(t, f.Store.Defragment(t.Context()))
	f.DeleteFreeSegments()
	for range 2 {
		require.Less(t, f.Store.GetSizeBytes()+f.Log.GetSizeBytes(), int64(200_000))
		eventCount := 0
		require.NoError(t, f.Store.VisitEvents(mvcc.Sequence{Revision: revision}, revision, func(*mvcc.Event) bool {
			eventCount++
			return true
		}))
		require.Equal(t, keyCount, eventCount)
		require.ErrorIs(t, compareEvents(f.Store, f.Model, revision, revision), mvcc.ErrCompacted, "the previous values are gone")
		require.ErrorIs(t, compareRange(f.Store, f.Model, mvcc.KeyRange{}, mvcc.AtRevision(revision-1)), mvcc.ErrCompacted)
		require.NoError(t, compareRange(f.Store, f.Model, mvcc.KeyRange{}, mvcc.AtRevision(revision)))
		f.Restart()
	}
	f.CompactPhysically(f.Put("last", ""))
	require.Equal(t, map[byte]int{'e': 1, 'k': 1}, mvcc.CountDataRows(t, f.Store))
}

func TestBackgroundWorkReturnsDiskSpace(t *testing.T) {
	f := newSmallSegmentFixture(t, mvcc.Options{CopyDelay: 5 * time.Millisecond})
	var puts []mvcctest.Operation
	for number := range 500 {
		puts = append(puts, mvcctest.NewPut(fmt.Appendf(nil, "key%03d", number), generateRandomBytes(4000)))
	}
	f.Apply(puts...)
	f.Flush()
	require.Greater(t, f.Store.GetSizeBytes(), int64(2e6))
	f.Apply(mvcctest.NewDeleteRange(mvcc.KeyRange{Start: []byte("key100")}))
	f.Compact(f.Put("last", ""))
	require.Eventually(t, func() bool { return f.Store.GetSizeBytes() < 6e5 }, time.Minute, time.Millisecond)
	requireEqualToModel(t, f.Store, f.Model)
}

func TestReadErrors(t *testing.T) {
	f := newSmallSegmentFixture(t, mvcc.Options{})
	first := f.Apply(mvcctest.NewPut([]byte("a"), generateRandomBytes(5000)))
	versions, err := listVersions(f.Store, mvcc.KeyRange{}, mvcc.AtRevision(first))
	require.NoError(t, err)
	_, err = listVersions(f.Store, mvcc.KeyRange{}, mvcc.AtRevision(first+1))
	require.ErrorIs(t, err, mvcc.ErrFutureRevision)

	f.Put("a", "second")
	f.CompactPhysically(f.Put("b", "third"))
	_, err = readKeyValues(f.Store, versions)
	require.ErrorIs(t, err, mvcc.ErrCompacted)
	_, err = listVersions(f.Store, mvcc.KeyRange{}, mvcc.AtRevision(first))
	require.ErrorIs(t, err, mvcc.ErrCompacted)

	applied, writer := f.Store.GetAppliedState(), f.Store.BeginWrite()
	require.ErrorIs(t, writer.Compact(first), mvcc.ErrCompacted)
	require.ErrorIs(t, writer.Compact(first+3), mvcc.ErrFutureRevision)
	require.NoError(t, writer.Commit(applied))

	f.Close()
	_, _, err = f.Store.GetVersion([]byte("a"), mvcc.AtRevision(first))
	require.ErrorIs(t, err, mvcc.ErrClosed)
	require.ErrorIs(t, f.Store.WaitForRevision(t.Context(), 100), mvcc.ErrClosed)
	require.ErrorIs(t, f.Store.Flush(t.Context()), mvcc.ErrClosed)
	require.ErrorIs(t, f.Store.BeginWrite().Commit(applied), mvcc.ErrClosed)
}

func TestPinHoldsBackReclamation(t *testing.T) {
	f := newSmallSegmentFixture(t, mvcc.Options{PinTimeout: time.Hour})
	for range 5 {
		f.Apply(mvcctest.NewPut([]byte("a"), generateRandomBytes(5000)))
	}
	pin, err := f.Store.AcquirePin(4)
	require.NoError(t, err)
	f.Compact(6)
	require.NoError(t, f.Store.WaitForReclamation(t.Context(), 4))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, f.Store.WaitForReclamation(ctx, 6), context.DeadlineExceeded)
	f.Flush()
	require.NoError(t, compareEvents(f.Store, f.Model, 4, 6))
	_, err = f.Store.AcquirePin(3)
	require.ErrorIs(t, err, mvcc.ErrCompacted)

	pin.Advance(5)
	require.NoError(t, f.Store.WaitForReclamation(t.Context(), 5))
	require.NoError(t, compareEvents(f.Store, f.Model, 5, 6))
	pin.Release()
	pin.Renew()
	require.NoError(t, f.Store.WaitForReclamation(t.Context(), 6))
	require.ErrorIs(t, compareEvents(f.Store, f.Model, 5, 6), mvcc.ErrCompacted)
}

func TestPinExpires(t *testing.T) {
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{PinTimeout: time.Millisecond}})
	_, err := f.Store.AcquirePin(f.Put("a", "1"))
	require.NoError(t, err)
	f.CompactPhysically(f.Put("a", "2"))
	require.ErrorIs(t, compareEvents(f.Store, f.Model, 2, 3), mvcc.ErrCompacted)
}

func TestRecordsAndAppliedStateAreAtomicWithCommit(t *testing.T) {
	f := mvcctest.New(t, mvcctest.Options{})
	listRecords := func() (records []string) {
		require.NoError(t, f.Store.VisitRecords(mvcc.TableLeases, func(key, value []byte) bool {
			records = append(records, string(key)+"="+string(value))
			return true
		}))
		return records
	}
	writer := f.Store.BeginWrite()
	for _, key := range []string{"\xff", "", "\x00", "deleted"} {
		writer.SetRecord(mvcc.TableLeases, []byte(key), []byte(key))
	}
	writer.SetRecord(mvcc.TableAlarms, nil, nil)
	writer.DeleteRecord(mvcc.TableLeases, []byte("deleted"))
	for key, expected := range map[string]bool{"": true, "deleted": false, "missing": false} {
		_, exists, err := writer.GetRecord(mvcc.TableLeases, []byte(key))
		require.NoError(t, err)
		require.Equal(t, expected, exists, key)
	}
	require.Empty(t, listRecords())
	require.NoError(t, writer.Commit(mvcc.AppliedState{Index: 1, Term: 1, ClusterState: []byte("members")}))
	require.NoError(t, f.Store.BeginWrite().Commit(mvcc.AppliedState{Index: 2, Term: 3}))
	f.Restart()
	require.Equal(t, []string{"=", "\x00=\x00", "\xff=\xff"}, listRecords())
	require.Equal(t, mvcc.AppliedState{Index: 2, Term: 3, ClusterState: []byte("members")}, f.Store.GetAppliedState())
}

// More keys than one iterator or one batch covers.
func TestLargeDeletions(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: 4 << 20}})
	const keyCount = 36_000
	writer := f.Store.BeginWrite()
	defer writer.Abort()
	for number := range keyCount {
		_, _, err := writer.Put(fmt.Appendf(nil, "%05d", number), mvcc.ValueReference{}, mvcc.LeaseID(number%2))
		require.NoError(t, err)
	}
	filled := writer.EndRevision()
	leaseKeyCount, err := writer.DeleteLeaseKeys(1)
	require.NoError(t, err)
	rangeKeyCount, err := writer.DeleteRange(mvcc.KeyRange{})
	require.NoError(t, err)
	require.Equal(t, []int64{keyCount / 2, keyCount / 2}, []int64{leaseKeyCount.KeyCount, rangeKeyCount.KeyCount})
	require.NoError(t, writer.Commit(mvcc.AppliedState{}))
	for revision, expectedCount := range map[mvcc.Revision]int{filled: keyCount, filled + 1: 0} {
		versions, err := listVersions(f.Store, mvcc.KeyRange{}, mvcc.AtRevision(revision))
		require.NoError(t, err)
		require.Len(t, versions, expectedCount)
	}
	f.CompactPhysically(f.Put("last", ""))
	require.Equal(t, map[byte]int{'e': 1, 'k': 1}, mvcc.CountDataRows(t, f.Store))
}

func TestVeryLargeKeysAndValuesOnDisk(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := mvcctest.New(t, mvcctest.Options{
		Store: mvcc.Options{FS: vfs.Default, Directory: filepath.Join(directory, "store"), IndexBytes: 2 << 20},
		Log:   raftlog.Options{Directory: filepath.Join(directory, "log")},
	})
	for number := range 4 {
		f.Apply(mvcctest.NewPut(append(bytes.Repeat([]byte{0xff}, 400_000), byte(number)), generateRandomBytes(100_000)))
		f.Flush()
	}
	// MinLZ cannot compress more than 8 MiB.
	f.Apply(mvcctest.NewPut([]byte("large"), make([]byte, 9<<20)))
	f.CompactPhysically(f.Put("last", "value"))
	f.Restart()
	requireEqualToModel(t, f.Store, f.Model)
}

func TestImportAndRevisionBump(t *testing.T) {
	f := mvcctest.New(t, mvcctest.Options{})
	old := mvcc.Version{Key: []byte("a"), Sequence: mvcc.Sequence{Revision: 50, SubRevision: 3}, CreateRevision: 7, VersionNumber: 9, Lease: 4}
	writer := f.Store.BeginWrite()
	defer writer.Abort()
	require.NoError(t, writer.Import(old, mvcc.ValueReference{}, false))
	require.Error(t, writer.Import(old, mvcc.ValueReference{}, false))
	require.NoError(t, writer.Import(mvcc.Version{Key: []byte("unknown"), Sequence: mvcc.Sequence{Revision: 90}}, mvcc.ValueReference{}, true))
	require.Error(t, writer.SetRevisions(89, 0))
	require.NoError(t, writer.SetRevisions(1e9, 90))
	require.NoError(t, writer.Commit(mvcc.AppliedState{}))
	require.NoError(t, f.Store.Defragment(t.Context()))
	f.Restart()

	require.EqualValues(t, 1e9+1, f.Put("a", "new"))
	events, err := readEvents(f.Store, 90, 1e9+1)
	require.NoError(t, err)
	require.Len(t, events, 2)
	require.True(t, events[0].IsDelete)
	require.Equal(t, mvcctest.NewKeyValue(&old, nil), *events[1].Previous)
	require.Equal(t, []int64{7, 10}, []int64{int64(events[1].CreateRevision), events[1].VersionNumber})
}

// Physical compaction can be far ahead of the copier's last event when revisions have no events.
func TestRestartAfterRevisionBumpAndUncopiedWrite(t *testing.T) {
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{CopyDelay: time.Hour}})
	f.Put("a", "old")
	applied, writer := f.Store.GetAppliedState(), f.Store.BeginWrite()
	require.NoError(t, errors.Join(writer.SetRevisions(1000, 1000), writer.Commit(applied)))
	require.NoError(t, f.Store.WaitForReclamation(t.Context(), 1000))
	revision := f.Put("b", "new")
	f.Restart()
	f.Flush()
	keyValues, err := readRange(f.Store, mvcc.KeyRange{}, mvcc.AtRevision(revision))
	require.NoError(t, err)
	require.Len(t, keyValues, 2)
}

func TestReadsContinueAcrossSnapshotInstallation(t *testing.T) {
	t.Parallel()
	// Different segment sizes give every value a different address in the two logs.
	source, target := mvcctest.New(t, getTuningOptions()["tiny"]), mvcctest.New(t, mvcctest.Options{})
	w := newWorkload(4)
	for range 30 {
		batch := w.generateBatch()
		source.ApplyBatch(batch...)
		target.ApplyBatch(batch...)
	}
	oldRevision := target.Model.GetRevision()
	oldVersions, err := listVersions(target.Store, mvcc.KeyRange{}, mvcc.AtRevision(oldRevision))
	require.NoError(t, err)
	for range 30 {
		source.ApplyBatch(w.generateBatch()...)
	}
	source.CompactPhysically(oldRevision)

	waitResult := make(chan error)
	go func() { waitResult <- target.Store.WaitForRevision(t.Context(), oldRevision+1) }()
	runWithReaders(t, target, 4, func() { target.InstallSnapshot(source) })
	require.NoError(t, <-waitResult)
	actual, err := readKeyValues(target.Store, oldVersions)
	require.NoError(t, err)
	require.Equal(t, source.Model.GetRange(mvcc.KeyRange{}, mvcc.AtRevision(oldRevision)), actual)

	target.ApplyBatch(w.generateBatch()...)
	target.CompactPhysically(target.Put("last", "value"))
	requireEqualToModel(t, target.Store, target.Model)
}

func TestCheckpointHoldsSegments(t *testing.T) {
	f := newSmallSegmentFixture(t, mvcc.Options{})
	revision := f.Put("a", "value")
	checkpoint, err := f.Store.CreateCheckpoint(t.Context(), "/checkpoint")
	require.NoError(t, err)
	require.Equal(t, revision, checkpoint.Revision)
	require.Equal(t, f.Store.GetAppliedState(), checkpoint.AppliedState)
	for number := range 5 {
		f.Apply(mvcctest.NewPut([]byte{byte(number)}, generateRandomBytes(5000)))
	}
	f.Flush()
	require.Equal(t, checkpoint.FirstNeededSegment, f.Store.GetFirstNeededSegment())
	require.NoError(t, checkpoint.Close())
	require.Greater(t, f.Store.GetFirstNeededSegment(), checkpoint.FirstNeededSegment)
}

func TestHashIsIndependentOfTuningAndBackgroundWork(t *testing.T) {
	t.Parallel()
	computeHash := func(options mvcctest.Options, isPhysical bool, lastValue string) uint32 {
		f, w := mvcctest.New(t, options), newWorkload(5)
		for range 40 {
			f.ApplyBatch(w.generateBatch()...)
		}
		revision := f.Put("last", lastValue)
		f.Put("after", string(generateRandomBytes(10)))
		if f.Compact(30); isPhysical {
			require.NoError(t, f.Store.Defragment(t.Context()))
		}
		_, err := f.Store.ComputeHash(t.Context(), 29)
		require.ErrorIs(t, err, mvcc.ErrCompacted)
		result, err := f.Store.ComputeHash(t.Context(), revision)
		require.NoError(t, err)
		require.EqualValues(t, 30, result.CompactedRevision)
		return result.Hash
	}
	expected := computeHash(mvcctest.Options{}, false, "x")
	require.Equal(t, expected, computeHash(getTuningOptions()["tiny"], true, "x"))
	require.NotEqual(t, expected, computeHash(mvcctest.Options{}, false, "y"))
}

func TestWritesWaitWhileTheCopierIsBehind(t *testing.T) {
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{ValueStoreBytes: 4 << 20}})
	require.NoError(t, f.Store.WaitForWriteCapacity(t.Context()))
	resumeCopier := mvcc.PauseCopier(f.Store)
	writer := f.Store.BeginWrite()
	for range 2000 {
		// Every version is superseded, so the copier never reads this reference.
		_, _, err := writer.Put([]byte("a"), mvcc.ValueReference{Position: raftlog.NewPosition(1, 0), EncodedSizeBytes: 400 << 10, SizeBytes: 1}, mvcc.NoLease)
		require.NoError(t, err)
	}
	_, err := writer.DeleteRange(mvcc.KeyRange{})
	require.NoError(t, err)
	require.NoError(t, writer.Commit(mvcc.AppliedState{}))

	ctx, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
	defer cancel()
	err = f.Store.WaitForWriteCapacity(ctx)
	resumeCopier()
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, f.Store.WaitForWriteCapacity(t.Context()))
}

// Each flush holds the deletion of the preceding flush's event row and a new one. The files form a
// chain that adds sublevels, but is never deep enough for Pebble to compact it.
func TestFrequentCompactionsDoNotBlockWrites(t *testing.T) {
	t.Parallel()
	f := mvcctest.New(t, mvcctest.Options{})
	for number := range 80 {
		writer := f.Store.BeginWrite()
		_, _, err := writer.Put(fmt.Appendf(nil, "key%02d", number), mvcc.ValueReference{}, mvcc.NoLease)
		revision := writer.EndRevision()
		require.NoError(t, errors.Join(err, writer.Compact(revision), writer.Commit(mvcc.AppliedState{})))
		mvcc.ReclaimAndMerge(t, f.Store)
		f.Flush()
	}
	require.Eventually(t, func() bool {
		sublevelCount, pressure := mvcc.SampleIndex(f.Store)
		return sublevelCount < 24 && pressure == 0
	}, time.Minute, time.Millisecond)
}

func TestOnlyOneHashHoldsMemory(t *testing.T) {
	t.Parallel()
	scheduler := admission.NewScheduler(1)
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{Scheduler: scheduler}})
	f.Put("key", "value")
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	isBlocked := make(chan struct{})
	tasks.Go(func() {
		_ = scheduler.RunStep(ctx, admission.Maintenance, admission.NoClient, func() error { close(isBlocked); <-ctx.Done(); return nil })
	})
	<-isBlocked
	tasks.Go(func() { _, _ = f.Store.ComputeHash(ctx, 0) })
	// A future revision is refused at once, unless the call waits for the first one.
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
		defer cancel()
		_, err := f.Store.ComputeHash(ctx, 1000)
		return errors.Is(err, context.DeadlineExceeded)
	}, time.Minute, time.Millisecond)
}
