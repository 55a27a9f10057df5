// Command layouts measures layouts of the key index on Pebble with the project's options. It is a prototype.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/index"
	"levee.example/levee/internal/storage/mvcc/keyindex"
	"levee.example/levee/internal/storage/mvcc/keyspace"
)

var (
	layoutName     = flag.String("layout", "chained", "none, present, sorted, through, intervals or chained")
	scenario       = flag.String("scenario", "traffic", "traffic, hot or churn")
	budgetMiB      = flag.Int64("budget-mib", 2048, "memory budget of the member")
	objectCount    = flag.Int("objects", 2_000_000, "")
	heartbeatCount = flag.Int("heartbeats", 100_000, "")
	heartbeatShare = flag.Float64("heartbeat-share", 0.8, "")
	writeRate      = flag.Int("rate", 15_000, "converts seconds to revisions")
	historySeconds = flag.Int("history-seconds", 300, "")
	measureSeconds = flag.Int("measured-seconds", 200, "")
	isUniform      = flag.Bool("uniform", false, "objects are chosen uniformly, not from a Zipf distribution")
	spanTags       = flag.String("spans", "SZek", "")
	tablePercent   = flag.Float64("table-percent", 3, "share of the budget for one recent table")
	profilePath    = flag.String("profile", "", "")
	ctx            = context.Background()
)

type event struct {
	key                []byte
	kind               keyindex.Kind
	revision, previous int64
	fields             []byte
	// previousFields is set only when the event is written.
	previousFields []byte
}

type visitor func(key []byte, revision int64, fields []byte) bool

type layout interface {
	addEvent(*event)
	endBatch()
	checkpoint()
	// reclaimEvents receives all events through floor, in groups.
	reclaimEvents(events []event, floor int64)
	findKey(key []byte)
	walkKeys(r keyspace.KeyRange, revision int64, isDescending bool, visit visitor)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T { check(err); return value }

type disk struct{}

func (disk) GetMaxStepBytes() int64      { return 64 << 20 }
func (disk) GetWorkingSpaceBytes() int64 { return math.MaxInt64 }

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type keyState struct {
	created, version int32
	revision         int32
}

type loggedEvent struct {
	key, previous int32
	kind          keyindex.Kind
}

type driver struct {
	db              *index.Index
	layout          layout
	keys            [][]byte
	states          []keyState
	log             []loggedEvent
	floor           int64
	batch           *pebble.Batch
	eventRow        []byte
	eventRowKeys    [][]byte
	event           event
	flushedRevision int64
}

func (d *driver) getRevision() int64 { return int64(len(d.log)) }

func appendFields(buffer []byte, s keyState) []byte {
	hash := uint64(s.revision) * 0x9e3779b97f4a7c15
	for _, field := range []uint64{uint64(s.revision - s.created), uint64(s.version), 0, 280 + hash>>59, 250 + hash>>54&31, 0, 2, hash >> 16 & math.MaxUint32, uint64(s.revision) * 700 >> 26, uint64(s.revision) * 700 & (1<<26 - 1)} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

func (d *driver) write(keyIndex int, isDelete bool) {
	state, e := &d.states[keyIndex], &d.event
	*e = event{key: d.keys[keyIndex], revision: d.getRevision() + 1, previous: int64(state.revision), fields: e.fields[:0], previousFields: e.previousFields[:0]}
	if e.previous != 0 {
		e.previousFields = appendFields(e.previousFields, *state)
	}
	switch {
	case isDelete:
		*state, e.kind = keyState{}, keyindex.Deletion
	case state.revision == 0:
		*state, e.kind = keyState{int32(e.revision), 1, int32(e.revision)}, keyindex.Creation
	default:
		state.version, state.revision = state.version+1, int32(e.revision)
		e.kind = keyindex.GetUpdateKind(int64(state.version))
	}
	if !isDelete {
		e.fields = appendFields(e.fields, *state)
	}
	d.log = append(d.log, loggedEvent{int32(keyIndex), int32(e.previous), e.kind})
	d.eventRow = append(append(append(binary.AppendUvarint(d.eventRow, uint64(e.revision)), e.key...), e.fields...), e.previousFields...)
	if d.layout.addEvent(e); len(d.eventRow) >= 3<<10 {
		rowKey := append(binary.BigEndian.AppendUint64([]byte{'e'}, uint64(e.revision)), 0)
		check(d.batch.Set(rowKey, d.eventRow, nil))
		d.eventRow, d.eventRowKeys = d.eventRow[:0], append(d.eventRowKeys, rowKey)
	}
	if e.revision%128 == 0 {
		d.endBatch()
	}
	// The copier flushes every 10 s.
	if e.revision-d.flushedRevision >= int64(10**writeRate) {
		d.flushedRevision = e.revision
		must(d.db.AsyncFlush())
	}
}

func (d *driver) endBatch() { commitBatch(d.db, d.batch); d.layout.endBatch() }

func commitBatch(db *index.Index, batch *pebble.Batch) {
	check(db.CommitBatch(ctx, batch))
	batch.Reset()
}

func (d *driver) compact(floor int64) {
	var events []event
	for d.floor < floor {
		events = events[:0]
		for ; d.floor < floor && len(events) < 16<<10; d.floor++ {
			logged := d.log[d.floor]
			events = append(events, event{key: d.keys[logged.key], kind: logged.kind, revision: d.floor + 1, previous: int64(logged.previous)})
		}
		d.layout.reclaimEvents(events, d.floor)
	}
	for ; len(d.eventRowKeys) > 0 && int64(binary.BigEndian.Uint64(d.eventRowKeys[0][1:])) <= floor; d.eventRowKeys = d.eventRowKeys[1:] {
		check(d.batch.DeleteSized(d.eventRowKeys[0], 3<<10, nil))
	}
	d.endBatch()
}

// waitForCompactions keeps Pebble's backlog as small as in real time, and its CPU time out of the next phase.
func (d *driver) waitForCompactions() {
	for idleCount := 0; idleCount < 2; time.Sleep(5 * time.Millisecond) {
		if m := d.db.Metrics(); m.Compact.NumInProgress > 0 || m.Flush.NumInProgress > 0 {
			idleCount = 0
		} else {
			idleCount++
		}
	}
}

func (d *driver) getWrittenBytes() (sizeBytes uint64) {
	for _, level := range d.db.Metrics().Levels {
		sizeBytes += level.TableBytesFlushed + level.TableBytesCompacted
	}
	return sizeBytes
}

func getPrefixRange(prefix string) keyspace.KeyRange {
	return keyspace.KeyRange{Start: []byte(prefix), End: []byte(prefix[:len(prefix)-1] + "0")}
}

// measureList reads pages of 500 keys, for at least 0.5 s, and compares each answer with the log.
func (d *driver) measureList(name, prefix string, age int, isDescending bool) {
	if age > 0 && *layoutName == "through" {
		return
	}
	revision, r := d.getRevision()-int64(age**writeRate), getPrefixRange(prefix)
	revisions := make([]int32, len(d.keys))
	for logIndex, logged := range d.log[:revision] {
		if revisions[logged.key] = int32(logIndex + 1); logged.kind == keyindex.Deletion {
			revisions[logged.key] = 0
		}
	}
	var expectedCount, expectedSum int64
	for keyIndex, modRevision := range revisions {
		if modRevision != 0 && r.Contains(d.keys[keyIndex]) {
			expectedCount, expectedSum = expectedCount+1, expectedSum+int64(modRevision)
		}
	}
	d.waitForCompactions()
	startTime, totalCount := getCPUTime(), int64(0)
	for passCount := 0; passCount < 2 || getCPUTime()-startTime < 500*time.Millisecond; passCount++ {
		var count, sum int64
		for remaining, pageCount := r, 501; pageCount == 501; {
			pageCount = 0
			d.layout.walkKeys(remaining, revision, isDescending, func(key []byte, modRevision int64, _ []byte) bool {
				if pageCount++; pageCount == 501 && isDescending {
					remaining.End = keyspace.GetSuccessorKey(key)
				} else if pageCount == 501 {
					remaining.Start = slices.Clone(key)
				} else {
					count, sum = count+1, sum+modRevision
				}
				return pageCount < 501
			})
		}
		if totalCount += count; count != expectedCount || sum != expectedSum {
			panic(fmt.Sprintf("%s: %d keys with sum %d, expected %d with %d", name, count, sum, expectedCount, expectedSum))
		}
	}
	fmt.Printf(" %s=%d", name, int64(getCPUTime()-startTime)/totalCount)
}

func (d *driver) addKeys(count int, formatKey func(number int, hash uint64) []byte) {
	for number := range count {
		d.keys, d.states = append(d.keys, formatKey(number, uint64(len(d.keys)+1)*0x9e3779b97f4a7c15)), append(d.states, keyState{})
	}
}

func (d *driver) runTraffic() {
	d.addKeys(*objectCount, func(_ int, hash uint64) []byte {
		return fmt.Appendf(nil, "/registry/kind%d/namespace-%04d/object-%012x", hash>>62, hash>>40%2000, hash>>16)
	})
	d.addKeys(*heartbeatCount, func(number int, _ uint64) []byte {
		return fmt.Appendf(nil, "/registry/leases/kube-node-lease/node-%06d", number)
	})
	startTime := getCPUTime()
	for keyIndex := range d.keys {
		d.layout.findKey(d.keys[keyIndex])
		d.write(keyIndex, false)
	}
	d.waitForCompactions()
	fmt.Printf(" load=%.2f", float64(getCPUTime()-startTime)/1e3/float64(len(d.keys)))
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.01, 10, uint64(*objectCount-1))
	runSeconds := func(seconds int) {
		for second := range seconds {
			for range *writeRate {
				if random.Float64() < *heartbeatShare {
					d.write(*objectCount+random.IntN(*heartbeatCount), false)
					continue
				}
				keyIndex, isDelete := int(zipf.Uint64()), false
				if random.IntN(40) == 0 {
					keyIndex = random.IntN(*objectCount)
					isDelete = d.states[keyIndex].revision != 0
				} else if *isUniform {
					keyIndex = random.IntN(*objectCount)
				}
				// A cache of latest versions has the heartbeats and the recently written objects.
				if d.getRevision()-int64(d.states[keyIndex].revision) > int64(10**writeRate) {
					d.layout.findKey(d.keys[keyIndex])
				}
				d.write(keyIndex, isDelete)
			}
			if second%15 == 0 {
				d.compact(d.getRevision() - int64(*historySeconds**writeRate))
			}
			if second%5 == 0 {
				d.waitForCompactions()
			}
		}
		d.waitForCompactions()
	}
	runSeconds(*historySeconds)
	if *profilePath != "" {
		check(pprof.StartCPUProfile(must(os.Create(*profilePath))))
	}
	startTime, startBytes, writeCount := getCPUTime(), d.getWrittenBytes(), float64(*measureSeconds**writeRate)
	runSeconds(*measureSeconds)
	pprof.StopCPUProfile()
	fmt.Printf(" write=%.2f bytes=%.0f diskMB=%d sublevels=%d", float64(getCPUTime()-startTime)/1e3/writeCount, float64(d.getWrittenBytes()-startBytes)/writeCount,
		d.db.Metrics().Table.Local.LiveSize>>20, d.db.Metrics().Levels[0].Sublevels)
	if d.endBatch(); *layoutName == "none" {
		return
	}
	d.layout.checkpoint()
	for _, prefix := range []string{"/registry/kind1/", "/registry/leases/"} {
		for _, age := range []int{0, 30, *historySeconds} {
			d.measureList(fmt.Sprintf("%c%d", prefix[10], age), prefix, age, false)
			if age != 30 {
				d.measureList(fmt.Sprintf("%c%dd", prefix[10], age), prefix, age, true)
			}
		}
	}
	startTime = getCPUTime()
	for range 100_000 {
		d.layout.findKey(d.keys[random.IntN(*objectCount)])
	}
	fmt.Printf(" get=%d", int64(getCPUTime()-startTime)/100_000)
	if chained, isChained := d.layout.(*chainedLayout); isChained {
		chained.measureSummaries(d)
	}
}

func (d *driver) measureBothOrders(name, prefix string) {
	d.endBatch()
	d.layout.checkpoint()
	check(d.db.Flush())
	d.measureList(name, prefix, 0, false)
	d.measureList(name+"-d", prefix, 0, true)
}

func (d *driver) runCliff() {
	d.addKeys(500_500, func(_ int, hash uint64) []byte { return fmt.Appendf(nil, "/jobs/%016x", hash) })
	for keyIndex := range 500 {
		d.write(keyIndex, false)
	}
	d.measureBothOrders("control", "/jobs/")
	if *scenario == "hot" {
		for writeIndex := range 500 * 6000 {
			d.write(writeIndex%500, false)
		}
	} else {
		for writeIndex := range 1_000_000 {
			d.write(500+writeIndex%500_000, writeIndex >= 500_000)
		}
	}
	d.measureBothOrders("history", "/jobs/")
	d.measureList("5s-old", "/jobs/", 5, false)
	d.compact(d.getRevision())
	d.measureBothOrders("compacted", "/jobs/")
	startTime := getCPUTime()
	for _, tag := range []byte{'C', 'k'} {
		check(d.db.CompactRange(ctx, []byte{tag, 0}, []byte{tag + 1, 0}))
	}
	fmt.Printf(" repair-ms=%d", (getCPUTime() - startTime).Milliseconds())
	d.measureBothOrders("repaired", "/jobs/")
}

func main() {
	flag.Int64Var(&keyindex.VersionsPerRow, "versions-per-row", 8, "")
	flag.IntVar(&index.Level0Threshold, "level-0-threshold", 14, "")
	flag.Parse()
	directory := must(os.MkdirTemp("", "layouts"))
	defer os.RemoveAll(directory)
	indexBytes := budget.GetIndexBytes(*budgetMiB << 20)
	db := must(index.Open(index.Options{
		FS: vfs.Default, Directory: directory, MemoryBytes: indexBytes, Cache: index.NewCache(budget.NewFixedCache(budget.GetIndexCacheBytes(indexBytes))),
		Disk: disk{}, SpanEndTags: index.SpanEndTags(*spanTags), RevisionFilterTag: keyindex.DeletedRowTag,
		OnBackgroundError: check, OnFatalError: check, Logger: slog.New(slog.DiscardHandler),
	}))
	tableBytes := int(float64(*budgetMiB<<20) * *tablePercent / 100)
	d := &driver{db: db, batch: db.NewBatch(), log: make([]loggedEvent, 0, *objectCount+*heartbeatCount+(*historySeconds+*measureSeconds)**writeRate)}
	rows := rowLayout{db: db, batch: db.NewBatch()}
	d.layout = map[string]func() layout{
		"none":      func() layout { return noLayout{} },
		"present":   func() layout { return &versionRowLayout{rowLayout: rows} },
		"sorted":    func() layout { return &versionRowLayout{rowLayout: rows, bufferBytes: tableBytes} },
		"through":   func() layout { return &writeThroughLayout{rowLayout: rows} },
		"intervals": func() layout { return newIntervalLayout(rows, tableBytes) },
		"chained":   func() layout { return newChainedLayout(rows, tableBytes) },
	}[*layoutName]()
	fmt.Printf("%s/%d", *layoutName, keyindex.VersionsPerRow)
	if *scenario == "traffic" {
		d.runTraffic()
	} else {
		d.runCliff()
	}
	fmt.Println()
}
