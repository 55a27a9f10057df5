package mvcc_test

// This file also compiles in the tree of release 0.5.0, which computes the expected results: see bin/mvcc-0.5.0.test in the Makefile.

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"hash"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

var (
	releaseBinary       = flag.String("release-binary", "", "compare with this test binary of release 0.5.0, instead of its results in testdata")
	comparisonFirstSeed = flag.Uint64("comparison-first-seed", 0, "first history of TestRandomHistoriesEqualRelease")
	comparisonSeedCount = flag.Uint64("comparison-seeds", 4, "number of histories")
	comparisonStepCount = flag.Int("comparison-steps", 30, "log entries in each history")
	transcriptDirectory = flag.String("transcript-directory", "", "write the results there, instead of comparing them")
)

// TestRandomHistoriesEqualRelease compares every read, event, count and hash with those of release 0.5.0.
// Each line of a transcript has the digests of one log entry and of the reads after it.
func TestRandomHistoriesEqualRelease(t *testing.T) {
	t.Parallel()
	for seed := *comparisonFirstSeed; seed < *comparisonFirstSeed+*comparisonSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			actual, fileName := runComparedHistory(t, seed), fmt.Sprintf("seed-%d.txt", seed)
			if *transcriptDirectory != "" {
				require.NoError(t, os.WriteFile(filepath.Join(*transcriptDirectory, fileName), []byte(strings.Join(actual, "\n")+"\n"), 0o644))
				return
			}
			directory := filepath.Join("testdata", "release-0.5.0")
			if *releaseBinary != "" {
				directory = t.TempDir()
				output, err := exec.CommandContext(t.Context(), *releaseBinary, "-test.run=TestRandomHistoriesEqualRelease", "-transcript-directory="+directory,
					fmt.Sprint("-comparison-first-seed=", seed), "-comparison-seeds=1", fmt.Sprint("-comparison-steps=", *comparisonStepCount)).CombinedOutput()
				require.NoError(t, err, "%s", output)
			}
			transcript, err := os.ReadFile(filepath.Join(directory, fileName))
			require.NoError(t, err)
			expected := strings.Split(strings.TrimSpace(string(transcript)), "\n")
			require.Len(t, actual, len(expected))
			for index := range expected {
				require.Equal(t, expected[index], actual[index], "entry %d", index+1)
			}
		})
	}
}

// useSmallSteps is replaced by a file that release 0.5.0 lacks.
var useSmallSteps = func(options mvcc.Options) mvcc.Options { return options }

// comparedHistory derives every choice from its seed and from results that all stores must share.
type comparedHistory struct {
	t    *testing.T
	seed uint64
	// faults chooses what must not change a result: budgets, maintenance, restarts and crashes.
	faults  *rand.Rand
	keys    [][]byte
	fs      *vfs.MemFS
	options mvcc.Options
	store   *mvcc.Store
	// writeResults has the digest of each applied entry. A replay must repeat it.
	writeResults []string
	// points are the read points between the operations of transactions.
	points []mvcc.Sequence
}

const comparedValueCount, comparedLeaseCount = 12, 3

func runComparedHistory(t *testing.T, seed uint64) (transcript []string) {
	h := &comparedHistory{t: t, seed: seed, faults: rand.New(rand.NewPCG(seed, math.MaxUint64)), fs: vfs.NewCrashableMem()}
	h.options = mvcc.Options{
		Directory: "/store", IndexBytes: 1 << (20 + seed%5), ValueStoreBytes: 1 << 20, CopyDelay: []time.Duration{5 * time.Millisecond, time.Hour}[h.faults.IntN(2)],
		OnFatalError: func(err error) { t.Errorf("fatal store error: %v", err) },
	}
	// One history in six keeps the real threshold of pending deletions, and reaches it with long keys.
	padding := bytes.Repeat([]byte{'-'}, 7000)
	if seed%6 != 1 {
		h.options, padding = mvcc.DeferSmallDeletions(h.options), nil
	}
	if h.faults.IntN(2) == 0 {
		h.options = mvcc.DisableExpansion(h.options)
	}
	if seed%4 >= 2 {
		h.options = useSmallSteps(h.options)
	}
	for number := range []int{30, 120, 30, 200, 30, 3000}[seed%6] {
		h.keys = append(h.keys, append([]byte{"\x00\rab\xff"[number%5], byte(number / 5 >> 6), byte(number / 5 & 63)}[:min(1+number/5, 3)], padding...))
	}
	slices.SortFunc(h.keys, bytes.Compare)
	h.openStore()
	defer func() { h.closeStore() }()
	for index := uint64(1); index <= uint64(*comparisonStepCount); index++ {
		h.appendEntry(index)
		h.applyLog(h.faults.IntN(12) == 0)
		h.injectFault()
		transcript = append(transcript, h.writeResults[index-1]+" "+h.readStore(rand.New(rand.NewPCG(seed, 2*index+1))))
	}
	return transcript
}

func (h *comparedHistory) openStore() {
	var err error
	h.options.FS = h.fs
	h.options.Log, err = raftlog.Open(raftlog.Options{FS: h.fs, Directory: "/log", SegmentSizeBytes: 64 << 10})
	require.NoError(h.t, err)
	h.store, err = mvcc.Open(h.options)
	require.NoError(h.t, err)
}

func (h *comparedHistory) closeStore() {
	require.NoError(h.t, errors.Join(h.store.Close(), h.options.Log.Close()))
}

// crashStore loses what is not synced. writer is the interrupted one, or nil.
func (h *comparedHistory) crashStore(writer *mvcc.Writer) {
	crashed := h.fs.CrashClone(vfs.CrashCloneCfg{})
	if writer != nil {
		writer.Abort()
	}
	h.closeStore()
	h.fs = crashed
	h.openStore()
	h.applyLog(false)
}

func (h *comparedHistory) injectFault() {
	ctx := h.t.Context()
	switch h.faults.IntN(20) {
	case 0:
		h.closeStore()
		h.openStore()
		h.applyLog(false)
	case 1:
		h.crashStore(nil)
	case 2, 3:
		require.NoError(h.t, h.store.Flush(ctx))
	case 4:
		require.NoError(h.t, h.store.CollectGarbage(ctx))
	case 5:
		require.NoError(h.t, h.store.Defragment(ctx))
	case 6, 7, 8, 9:
		mvcc.ExpandChunk(h.t, h.store)
	}
	require.NoError(h.t, h.options.Log.DeleteSegmentsBefore(h.store.GetFirstNeededSegment()))
}

// getValues returns the data of an entry, and the references of its values relative to that data.
func (h *comparedHistory) getValues(index uint64) (data []byte, references []mvcc.ValueReference) {
	for number := range comparedValueCount {
		value, start := bytes.Repeat(fmt.Append(nil, index, number), []int{0, 1, 5, 150}[number%4]), len(data)
		data = mvcc.EncodeValue(data, value)
		references = append(references, mvcc.ValueReference{
			Position: raftlog.Position(start), EncodedSizeBytes: len(data) - start, SizeBytes: len(value), Checksum: mvcc.GetEncodedValueChecksum(data[start:]),
		})
	}
	return data, references
}

func (h *comparedHistory) appendEntry(index uint64) {
	data, _ := h.getValues(index)
	require.NoError(h.t, h.options.Log.Append([]*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}}, raftlog.State{Term: 1, Commit: index}))
	require.NoError(h.t, h.options.Log.Sync())
}

// applyLog applies the remaining entries. With shouldCrash, the rows of the first become durable without its Commit.
func (h *comparedHistory) applyLog(shouldCrash bool) {
	for index := h.store.GetAppliedState().Index + 1; index <= h.options.Log.GetLastIndex(); index++ {
		entries, err := h.options.Log.ReadEntries(index, index+1, math.MaxUint64)
		require.NoError(h.t, err)
		e := &comparedEntry{comparedHistory: h, random: rand.New(rand.NewPCG(h.seed, 2*index)), digest: fnv.New32a(), writer: h.store.BeginWrite()}
		_, e.values = h.getValues(index)
		for valueIndex := range e.values {
			e.values[valueIndex].Position += entries[0].DataPosition
		}
		result := e.executeEntry(index)
		if index > uint64(len(h.writeResults)) {
			h.writeResults, h.points = append(h.writeResults, result), append(h.points, e.points...)
		}
		if result != h.writeResults[index-1] {
			e.writer.Abort()
			h.t.Fatalf("the replay of entry %d gives %s, expected %s", index, result, h.writeResults[index-1])
		}
		if shouldCrash {
			require.NoError(h.t, h.store.FlushIndex(h.t.Context()))
			h.crashStore(e.writer)
			return
		}
		require.NoError(h.t, e.writer.Commit(mvcc.AppliedState{Index: index, Term: 1}))
	}
}

// chooseKey prefers a few keys, which so get hundreds of versions.
func (h *comparedHistory) chooseKey(random *rand.Rand) []byte {
	if random.IntN(3) == 0 {
		return h.keys[random.IntN(4)*len(h.keys)/4]
	}
	return h.keys[random.IntN(len(h.keys))]
}

func (h *comparedHistory) chooseRange(random *rand.Rand) mvcc.KeyRange {
	first := random.IntN(len(h.keys))
	if end := first + 1 + random.IntN(len(h.keys))>>random.IntN(6); end < len(h.keys) {
		return mvcc.KeyRange{Start: h.keys[first], End: h.keys[end]}
	}
	return mvcc.KeyRange{Start: h.keys[first*random.IntN(2)]}
}

func addVersionToDigest(digest hash.Hash32, v *mvcc.Version) {
	_, _ = digest.Write(v.Key)
	_, _ = fmt.Fprintln(digest, v.Sequence, v.CreateRevision, v.VersionNumber, v.Lease, v.ValueSizeBytes)
}

// comparedEntry executes one log entry.
type comparedEntry struct {
	*comparedHistory
	random *rand.Rand
	digest hash.Hash32
	writer *mvcc.Writer
	values []mvcc.ValueReference
	points []mvcc.Sequence
	// deleted is the count of the open revision's last deletion.
	deleted mvcc.DeletedCount
}

func (e *comparedEntry) requireNoError(err error) {
	if err != nil {
		e.writer.Abort()
		e.t.Fatal(err)
	}
}

func (e *comparedEntry) executeEntry(index uint64) string {
	// No format after version.Format4 changes a result. So each build ends at its own latest format, and upgrades a store with a history to it.
	firstUpgradeIndex, lastUpgradeIndex := 1+e.seed%4/3*8, 10+e.seed*7%15
	switch index {
	case firstUpgradeIndex:
		e.requireNoError(e.writer.UpgradeFormat(version.MaxFormat - 1))
	case lastUpgradeIndex:
		e.requireNoError(e.writer.UpgradeFormat(version.MaxFormat))
	}
	for range 1 + e.random.IntN(12) {
		for range 1 + e.random.IntN(2)*e.random.IntN(10) {
			e.requireNoError(e.writer.CompleteCount(&e.deleted))
			_, _ = fmt.Fprintln(e.digest, e.deleted.KeyCount)
			e.points, e.deleted = append(e.points, e.writer.GetSequence()), mvcc.DeletedCount{}
			e.requireNoError(e.executeOperation())
		}
		e.deleted = mvcc.DeletedCount{}
		e.writer.EndRevision()
	}
	current, compacted := e.writer.GetRevisions()
	if revision := current - mvcc.Revision(e.random.IntN(150)>>e.random.IntN(6)); e.random.IntN(12) == 0 && revision > max(compacted, 0) {
		e.requireNoError(e.writer.Compact(revision))
	}
	return fmt.Sprintf("revision=%d state=%s writer=%08x", current, e.writer.GetStateHash(), e.digest.Sum32())
}

func (e *comparedEntry) executeOperation() (err error) {
	key, lease := e.chooseKey(e.random), mvcc.LeaseID(e.random.IntN(2)*e.random.IntN(comparedLeaseCount+1))
	switch choice := e.random.IntN(100); {
	case choice < 3:
		e.deleted, err = e.writer.DeleteRange(e.chooseRange(e.random))
	case choice < 5:
		e.deleted, err = e.writer.DeleteLeaseKeys(mvcc.LeaseID(1 + e.random.IntN(comparedLeaseCount)))
	case choice < 12:
		e.deleted, err = e.writer.DeleteRange(mvcc.NewKeyRange(key, nil))
	case choice < 16:
		err = e.writer.VisitVersions(e.chooseRange(e.random), func(v *mvcc.Version) bool {
			addVersionToDigest(e.digest, v)
			return true
		})
	case choice < 18:
		err = e.writer.VisitLeaseKeys(mvcc.LeaseID(1+e.random.IntN(comparedLeaseCount)), nil, func(key []byte) bool {
			_, _ = e.digest.Write(key)
			return true
		})
	case choice < 21:
		first := e.random.IntN(len(e.keys))
		for _, key := range e.keys[first:min(first+len(e.keys)/2, len(e.keys))] {
			err = errors.Join(err, e.putKey(key, lease))
		}
	case choice < 33:
		err = e.keepValue(key, lease)
	default:
		err = e.putKey(key, lease)
	}
	return err
}

func (e *comparedEntry) putKey(key []byte, lease mvcc.LeaseID) error {
	previous, _, err := e.writer.Put(key, e.values[e.random.IntN(len(e.values))], lease)
	addVersionToDigest(e.digest, &previous)
	return err
}

func (e *comparedEntry) keepValue(key []byte, lease mvcc.LeaseID) error {
	latest, isLive, err := e.writer.GetVersion(key)
	if !isLive {
		return err
	}
	value, readError := e.writer.ReadValue(&latest)
	_, _ = e.digest.Write(value)
	_, err = e.writer.PutKeepingValue(key, lease)
	return errors.Join(readError, err)
}

// comparedReads reads the retained history of an idle store.
type comparedReads struct {
	*comparedHistory
	random            *rand.Rand
	current, earliest mvcc.Revision
	// versions await their values.
	versions []mvcc.Version
}

func (h *comparedHistory) readStore(random *rand.Rand) string {
	r := &comparedReads{comparedHistory: h, random: random}
	r.current, r.earliest = h.store.GetRevisions()
	r.earliest = max(r.earliest, 1)
	h.points = slices.DeleteFunc(h.points, func(point mvcc.Sequence) bool { return point.Revision <= r.earliest })
	var results []string
	for _, read := range []struct {
		name string
		run  func(hash.Hash32) error
	}{{"keys", r.readKeys}, {"ranges", r.readRanges}, {"points", r.readPoints}, {"events", r.readEvents}, {"leases", r.readLeaseKeys}, {"totals", r.readTotals}} {
		digest := fnv.New32a()
		require.NoError(h.t, read.run(digest), read.name)
		require.NoError(h.t, h.store.ReadValues(r.versions, func(index int, value []byte) {
			addVersionToDigest(digest, &r.versions[index])
			_, _ = digest.Write(value)
		}), read.name)
		results, r.versions = append(results, fmt.Sprintf("%s=%08x", read.name, digest.Sum32())), r.versions[:0]
	}
	return strings.Join(results, " ")
}

func (r *comparedReads) addVersion(v *mvcc.Version) bool {
	r.versions = append(r.versions, v.Clone())
	return true
}

func (r *comparedReads) chooseRevision() mvcc.Revision {
	return []mvcc.Revision{r.current, r.earliest, r.earliest + mvcc.Revision(r.random.Int64N(int64(r.current-r.earliest)+1))}[min(r.random.IntN(4), 2)]
}

func (r *comparedReads) choosePoint() mvcc.Sequence {
	if len(r.points) > 0 && r.random.IntN(3) == 0 {
		return r.points[r.random.IntN(len(r.points))]
	}
	return mvcc.AtRevision(r.chooseRevision())
}

func (r *comparedReads) readKeys(hash.Hash32) error {
	for range 30 {
		if found, isLive, err := r.store.GetVersion(r.chooseKey(r.random), r.choosePoint()); err != nil {
			return err
		} else if isLive {
			r.addVersion(&found)
		}
	}
	return nil
}

// readRanges omits the number of examined keys, which depends on the layout.
func (r *comparedReads) readRanges(hash.Hash32) (err error) {
	keyRange, at, maxKeyCount := r.chooseRange(r.random), r.choosePoint(), 1+r.random.IntN(len(r.keys)/2)
	for remaining := keyRange; remaining.Start != nil && err == nil; {
		_, remaining.Start, err = r.store.VisitVersionsInStep(remaining, at, maxKeyCount, r.addVersion)
	}
	keyRange, at = r.chooseRange(r.random), r.choosePoint()
	for isFirstStep := true; (isFirstStep || keyRange.End != nil) && err == nil; isFirstStep = false {
		_, keyRange.End, err = r.store.VisitVersionsDescendingInStep(keyRange, at, maxKeyCount, r.addVersion)
	}
	return err
}

func (r *comparedReads) readPoints(digest hash.Hash32) error {
	points := []mvcc.Sequence{r.choosePoint(), r.choosePoint(), r.choosePoint(), r.choosePoint()}
	slices.SortFunc(points, mvcc.Sequence.Compare)
	return r.store.VisitVersionsAtPoints(r.chooseRange(r.random), slices.Compact(points), func(v *mvcc.Version, lastPointIndex int) bool {
		_, _ = digest.Write([]byte{byte(lastPointIndex)})
		return r.addVersion(v)
	})
}

// readEvents omits those of the compaction revision, whose previous values Defragment removes.
func (r *comparedReads) readEvents(digest hash.Hash32) error {
	from := r.chooseRevision() + 1
	if r.random.IntN(2) == 0 {
		from = max(r.earliest+1, r.current-8)
	}
	return r.store.VisitEvents(mvcc.Sequence{Revision: from}, min(r.current, from+8), func(event *mvcc.Event) bool {
		_, _ = fmt.Fprintln(digest, event.IsDelete, event.HasPrevious)
		return r.addVersion(&event.Version) && (!event.HasPrevious || r.addVersion(&event.Previous))
	})
}

func (r *comparedReads) readLeaseKeys(digest hash.Hash32) error {
	return r.store.VisitLeaseKeys(mvcc.LeaseID(1+r.random.IntN(comparedLeaseCount)), r.chooseRange(r.random).Start, func(key []byte) bool {
		_, _ = digest.Write(key)
		return true
	})
}

func (r *comparedReads) readTotals(digest hash.Hash32) error {
	ctx, revision := r.t.Context(), r.chooseRevision()
	hashed, hashError := r.store.ComputeHash(ctx, revision)
	historyHash, historyError := r.store.ComputeHistoryHash(ctx, revision, min(revision+2, r.current))
	sizeBytes, sizeError := r.store.MeasureDataSizeBytes(ctx)
	_, _ = fmt.Fprintln(digest, hashed, historyHash, sizeBytes, r.store.GetStateHash())
	return errors.Join(hashError, historyError, sizeError)
}
