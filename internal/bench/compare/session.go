package compare

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	// lastLoadWriteID is above the ID of every write of the loading process.
	lastLoadWriteID = 1 << 40
	windowBytes     = 1 << 20
)

// session is one loaded cluster, on which the operation rows run in sequence.
type session struct {
	*serverRun
	dataSet DataSet
	// members is nil on the limit side.
	members          *localcluster.Cluster
	getServerCPUTime func() (time.Duration, error)
	config           clients.Config
	keyspace         workload.Keyspace
	clock            clients.Clock
	sender           *clients.WriteSender
	values           *workload.ValueGenerator
	// connections holds clients that each send to all members in turn.
	connections []*clientv3.Client
	// objectWrites has only objects, and mixedWrites mostly heartbeats.
	objectWrites, mixedWrites *writeCycle
	// modRevisions holds a recently acknowledged modification revision of each key.
	modRevisions []atomic.Int64
	// rowName is the name of the current row.
	rowName                        string
	loadRevision, rowStartRevision int64

	recordsMutex sync.Mutex
	// records gets its Writes and Lists from the next two fields when it is verified.
	records history.Run
	writes  chunkedList[history.Write]
	lists   chunkedList[history.List]
}

func (r *serverRun) newSession(dataSet DataSet) *session {
	config := clients.Config{Traffic: r.newTraffic(r.getSeed(), dataSet), Epoch: time.Now().Round(0)}
	traffic, keyspace := config.Traffic, config.Traffic.GetKeyspace()
	return &session{
		serverRun: r, dataSet: dataSet, config: config, keyspace: keyspace, clock: clients.NewClock(config.Epoch),
		sender: clients.NewWriteSender(config, lastLoadWriteID), values: workload.NewValueGenerator(traffic.Seed, traffic.CompressionRatio),
		objectWrites: newWriteCycle(traffic, 0), mixedWrites: newWriteCycle(traffic, traffic.HeartbeatFraction),
		modRevisions: make([]atomic.Int64, keyspace.GetKeyCount()), records: history.Run{Keyspace: keyspace, IsExclusive: true},
	}
}

// measureOperations stops at the first failed request or wrong answer.
func (r *serverRun) measureOperations(ctx context.Context, dataSet DataSet, rows []operationRow) (err error) {
	s := r.newSession(dataSet)
	startCtx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	if s.members, err = localcluster.Start(startCtx, r.cluster); err != nil {
		return err
	}
	defer func() {
		s.closeConnections()
		for _, member := range s.members.GetMembers() {
			err = errors.Join(err, member.GetExitError())
		}
		err = errors.Join(err, s.members.Close())
	}()
	s.config.Endpoints, s.getServerCPUTime = s.members.GetEndpoints(), s.getMemberCPUTime
	if err := s.loadKeys(startCtx); err != nil {
		return fmt.Errorf("load the keys: %w", err)
	}
	if err := s.connect(startCtx, r.WarmUp); err != nil {
		return err
	}
	measureRows := func(areIndependent bool) error {
		for _, row := range rows {
			if row.isIndependent != areIndependent {
				continue
			}
			if err := s.measureRow(ctx, row); err != nil {
				return fmt.Errorf("%s: %w", row.name, err)
			}
		}
		return nil
	}
	if err := measureRows(false); err != nil {
		return err
	}
	if err := s.verifyRecords(ctx); err != nil {
		return err
	}
	return measureRows(true)
}

func (s *session) loadKeys(ctx context.Context) error {
	startTime := time.Now()
	loader, err := clients.StartProcess(s.ClientCommand)
	if err != nil {
		return err
	}
	defer loader.Close()
	if s.records.InitialRevision, err = loader.OpenWriter(ctx, s.config); err != nil {
		return err
	}
	if _, err := loader.LoadKeys(ctx); err != nil {
		return err
	}
	result, err := loader.FinishWriter(ctx)
	if err != nil {
		return err
	}
	update, err := loader.PollWriter(ctx, clients.WriterPoll{})
	if err != nil {
		return err
	}
	s.records.Observations, s.records.FinalRevision = result.Observations, result.FinalRevision
	s.loadRevision = result.FinalRevision
	for _, write := range update.Writes {
		s.addWrite(write)
	}
	s.logProgress("%s loaded in %.1f s", s.dataSet, time.Since(startTime).Seconds())
	return nil
}

// connect also reads for warmUp, so that the first rows do not pay for connecting, for
// the growth of each heap, or for the load's background work. The caller must call closeConnections.
func (s *session) connect(ctx context.Context, warmUp time.Duration) error {
	for range min(s.ClientCount, s.config.Traffic.WriteClientCount) {
		client, err := s.config.DialAllMembers(clients.NewWindowOptions(windowBytes)...)
		if err != nil {
			return err
		}
		s.connections = append(s.connections, client)
	}
	if _, err := s.runForDuration(ctx, warmUp, s.ClientCount, s.getSkewedKey); err != nil {
		return fmt.Errorf("warm up: %w", err)
	}
	return nil
}

func (s *session) closeConnections() {
	for _, client := range s.connections {
		_ = client.Close() // The error is only the cancellation.
	}
}

func (s *session) measureRow(ctx context.Context, row operationRow) error {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	// No row pays for the previous row's unapplied entries or client garbage.
	if s.members != nil {
		if err := s.members.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	runtime.GC()
	s.rowName, s.rowStartRevision = row.name, s.records.FinalRevision
	measurement, err := row.measure(ctx, s)
	if err == nil {
		s.addMeasurement(row.name, row.unit, s.dataSet, measurement)
	}
	return err
}

func (s *session) addWrite(write history.Write) {
	s.recordsMutex.Lock()
	defer s.recordsMutex.Unlock()
	s.writes.addRecord(write)
	if modRevision := &s.modRevisions[write.KeyIndex]; write.Outcome == history.OutcomeApplied {
		modRevision.Store(max(modRevision.Load(), write.Revision))
		s.records.FinalRevision = max(s.records.FinalRevision, write.Revision)
	}
}

func (s *session) addLists(lists ...history.List) {
	s.recordsMutex.Lock()
	defer s.recordsMutex.Unlock()
	for _, list := range lists {
		s.lists.addRecord(list)
	}
}

// addReaderResult returns an error if a reader had a failed request or a wrong answer.
func (s *session) addReaderResult(result clients.ReaderResult) error {
	s.addLists(result.Lists...)
	s.records.Watches = append(s.records.Watches, result.Watches...)
	if problems := result.Problems; len(problems.ErrorCounts)+len(problems.Violations) > 0 {
		return fmt.Errorf("the readers had errors %v and wrong answers %q", problems.ErrorCounts, problems.Violations)
	}
	return nil
}

// verifyRecords lists every key, and compares all answers with the history of the writes.
func (s *session) verifyRecords(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	for prefixIndex := range s.keyspace.GetPrefixCount() {
		if _, err := s.listPrefix(ctx, prefixIndex, 0); err != nil {
			return fmt.Errorf("list every key: %w", err)
		}
	}
	s.records.Writes, s.records.Lists = slices.Concat(s.writes.chunks...), slices.Concat(s.lists.chunks...)
	if violations := history.Verify(&s.records); len(violations) > 0 {
		return fmt.Errorf("wrong answers: %s", strings.Join(violations, "; "))
	}
	s.report.VerifiedCount += len(s.records.Writes) + len(s.records.Lists) + len(s.records.Watches)
	return nil
}

func (s *session) getMemberCPUTime() (cpuTime time.Duration, err error) {
	for _, member := range s.members.GetMembers() {
		usage, err := member.GetUsage()
		if err != nil {
			return 0, err
		}
		cpuTime += usage.CPUTime
	}
	return cpuTime, nil
}

// startProfiles saves each member's CPU profile of the next RowDuration, if
// profiles were requested. The returned function waits for them.
func (s *session) startProfiles(ctx context.Context) (waitForProfiles func() error) {
	var group errgroup.Group
	if s.ProfileDirectory != "" && s.members != nil && s.rowName != restartRowName {
		for _, member := range s.members.GetMembers() {
			// Only the rows with Auth need the user.
			url := strings.Replace(member.ClientURL, "://", "://"+rootUser+":"+userPassword+"@", 1)
			fileName := fmt.Sprintf("%s-%s-%s-run%d-%s.pprof", s.side, s.dataSet, s.rowName, s.index+1, member.Name)
			group.Go(func() error {
				return clients.SaveCPUProfile(ctx, http.DefaultClient, url, s.RowDuration, filepath.Join(s.ProfileDirectory, fileName))
			})
		}
	}
	return group.Wait
}

// writeCycle repeats a fixed sequence of unconditional Puts. It is safe for concurrent use.
type writeCycle struct {
	writes    []workload.Write
	nextIndex atomic.Uint64
}

func newWriteCycle(traffic workload.Traffic, heartbeatFraction float64) *writeCycle {
	traffic.HeartbeatFraction, traffic.ChurnFraction, traffic.CompareFraction = heartbeatFraction, 0, 0
	cycle := &writeCycle{}
	for _, write := range traffic.GenerateWrites() {
		if cycle.writes = append(cycle.writes, write); len(cycle.writes) >= min(1<<20, 10*traffic.ObjectCount) {
			break
		}
	}
	return cycle
}

func (c *writeCycle) takeWrite() workload.Write {
	return c.writes[c.nextIndex.Add(1)%uint64(len(c.writes))]
}

// chunkedList grows without copying. A slice of millions of records would stop every request while it grows.
type chunkedList[T any] struct{ chunks [][]T }

func (l *chunkedList[T]) addRecord(record T) {
	const chunkLength = 4096
	if len(l.chunks) == 0 || len(l.chunks[len(l.chunks)-1]) == chunkLength {
		l.chunks = append(l.chunks, make([]T, 0, chunkLength))
	}
	last := &l.chunks[len(l.chunks)-1]
	*last = append(*last, record)
}
