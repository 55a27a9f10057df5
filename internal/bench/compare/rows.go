package compare

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
)

const (
	restartRowName = "restart"

	smallListKeyCount = 100
	listPageSize      = 500
	// largeReadClientCount is the concurrency of the count and small list rows.
	largeReadClientCount = 16
)

// operationRow is one measurement on a loaded cluster.
type operationRow struct {
	name string
	// unit is what the row counts per second.
	unit    string
	measure func(context.Context, *session) (Measurement, error)
}

// getOperationRows returns the rows in the order of their execution. The reads
// come first, so that both servers have the same history for them.
func getOperationRows() []operationRow {
	type sessionOperation func(*session, context.Context, *clientv3.Client) error
	bindOperation := func(s *session, send sessionOperation) operation {
		return func(ctx context.Context, client *clientv3.Client) error { return send(s, ctx, client) }
	}
	const allClients = math.MaxInt
	newReadRow := func(name string, maxClientCount int, send sessionOperation) operationRow {
		return operationRow{name, "requests", func(ctx context.Context, s *session) (Measurement, error) {
			return s.measureReads(ctx, func() (tally, error) {
				return s.runForRowDuration(ctx, min(maxClientCount, s.ClientCount), bindOperation(s, send))
			})
		}}
	}
	newWriteRow := func(name string, maxClientCount int, send sessionOperation) operationRow {
		return operationRow{name, "requests", func(ctx context.Context, s *session) (Measurement, error) {
			return s.measureClosedLoop(ctx, min(maxClientCount, s.ClientCount), bindOperation(s, send))
		}}
	}
	newListRow := func(name string, pageSize int) operationRow {
		return operationRow{name, "keys", func(ctx context.Context, s *session) (Measurement, error) { return s.measureLoneLists(ctx, pageSize) }}
	}
	return []operationRow{
		newReadRow("get-one-client", 1, (*session).getSkewedKey),
		newReadRow("get-serializable-one-client", 1, (*session).getSkewedKeySerializably),
		newReadRow("get", allClients, (*session).getSkewedKey),
		newReadRow("get-serializable", allClients, (*session).getSkewedKeySerializably),
		newReadRow("get-uniform", allClients, (*session).getUniformKey),
		newReadRow("count", largeReadClientCount, (*session).countPrefix),
		newReadRow("list-small", largeReadClientCount, (*session).listSmallRange),
		newListRow("list-stream", 0),
		newListRow("list-unary", math.MaxInt32),
		newListRow("list-pages", listPageSize),
		newWriteRow("put-one-client", 1, (*session).putObject),
		newWriteRow("put", allClients, (*session).putObject),
		newWriteRow("txn", allClients, (*session).swapObject),
		{"put-watched", "requests", measureWatchedWrites},
		{"watch-fan-out", "events", measureFanOut},
		{"watch-catch-up", "events", measureWatchCatchUp},
		{restartRowName, "restarts", measureRestarts},
		{"lease-renew-once", "requests", measureUnaryRenewals},
		{"lease-renew", "requests", measureStreamedRenewals},
		{"lease-grant", "requests", measureGrants},
	}
}

// GetOperationRowNames returns the names of the rows that run on each data set.
func GetOperationRowNames() (names []string) {
	for _, row := range getOperationRows() {
		names = append(names, row.name)
	}
	return names
}

// sendWrite returns the revision in the response's header.
func (s *session) sendWrite(ctx context.Context, client *clientv3.Client, write workload.Write) (revision int64, err error) {
	record, _, err := s.sender.SendWrite(ctx, client, write, s.modRevisions[write.KeyIndex].Load())
	s.addWrite(record)
	return record.Revision, err
}

func (s *session) putObject(ctx context.Context, client *clientv3.Client) error {
	_, err := s.sendWrite(ctx, client, s.objectWrites.takeWrite())
	return err
}

// swapObject sends a compare-and-swap, which reads the key if it loses a race.
func (s *session) swapObject(ctx context.Context, client *clientv3.Client) error {
	write := s.objectWrites.takeWrite()
	write.IsConditional = true
	_, err := s.sendWrite(ctx, client, write)
	return err
}

func (s *session) readRange(ctx context.Context, client *clientv3.Client, keyRange workload.KeyRange, isSerializable bool) error {
	key, rangeEnd := s.keyspace.FormatRange(keyRange)
	record := history.List{Client: s.rowName, Range: keyRange, StartTime: s.clock.GetTime()}
	options := []clientv3.OpOption{clientv3.WithRange(rangeEnd)}
	if isSerializable {
		// The answer may be stale, but it must be exact at its revision.
		options, record.StartTime = append(options, clientv3.WithSerializable()), 0
	}
	response, err := client.Get(ctx, key, options...)
	if err != nil {
		return err
	}
	var recorder history.ListRecorder
	for _, keyValue := range response.Kvs {
		if err := recorder.AddKeyValue(keyValue); err != nil {
			return err
		}
	}
	record.Revision, record.Summary = response.Header.GetRevision(), recorder.Summary
	s.addLists(record)
	return nil
}

func newKeyRange(keyIndex int) workload.KeyRange {
	return workload.KeyRange{First: keyIndex, End: keyIndex + 1}
}

func (s *session) getSkewedKey(ctx context.Context, client *clientv3.Client) error {
	return s.readRange(ctx, client, newKeyRange(s.objectWrites.takeWrite().KeyIndex), false)
}

func (s *session) getSkewedKeySerializably(ctx context.Context, client *clientv3.Client) error {
	return s.readRange(ctx, client, newKeyRange(s.objectWrites.takeWrite().KeyIndex), true)
}

func (s *session) getUniformKey(ctx context.Context, client *clientv3.Client) error {
	return s.readRange(ctx, client, newKeyRange(rand.IntN(s.keyspace.ObjectCount)), false)
}

func (s *session) listSmallRange(ctx context.Context, client *clientv3.Client) error {
	keyIndex := s.objectWrites.takeWrite().KeyIndex
	keyRange := s.keyspace.GetNamespaceRange(keyIndex)
	keyRange.First += (keyIndex - keyRange.First) / smallListKeyCount * smallListKeyCount
	keyRange.End = min(keyRange.End, keyRange.First+smallListKeyCount)
	return s.readRange(ctx, client, keyRange, false)
}

func (s *session) countPrefix(ctx context.Context, client *clientv3.Client) error {
	keyRange := s.keyspace.GetPrefixRange(rand.IntN(workload.ObjectPrefixCount))
	key, rangeEnd := s.keyspace.FormatRange(keyRange)
	response, err := client.Get(ctx, key, clientv3.WithRange(rangeEnd), clientv3.WithCountOnly())
	// No row deletes a key.
	if expected := int64(keyRange.End - keyRange.First); err == nil && response.Count != expected {
		return fmt.Errorf("prefix %q has count %d, expected %d", key, response.Count, expected)
	}
	return err
}

// listPrefix streams the list if pageSize is 0.
func (s *session) listPrefix(ctx context.Context, prefixIndex, pageSize int) (keyCount int, err error) {
	config, keyRange := s.config, s.keyspace.GetPrefixRange(prefixIndex)
	config.Traffic.PageSize = pageSize
	result, err := clients.ListRanges(ctx, config, keyRange)
	return keyRange.End - keyRange.First, errors.Join(err, s.addReaderResult(result))
}

// measureLoneLists lists the object prefixes in turn, one at a time.
func (s *session) measureLoneLists(ctx context.Context, pageSize int) (Measurement, error) {
	var listCount, keyCount atomic.Int64
	return s.measureReads(ctx, func() (tally, error) {
		result, err := s.runForRowDuration(ctx, 1, func(ctx context.Context, _ *clientv3.Client) error {
			listedCount, err := s.listPrefix(ctx, int(listCount.Add(1)%workload.ObjectPrefixCount), pageSize)
			keyCount.Add(int64(listedCount))
			return err
		})
		result.unitCount = float64(keyCount.Load())
		return result, err
	})
}

// measureRestarts measures the time from SIGKILL of a follower, or of the only
// member, until it serves a linearizable read.
func measureRestarts(ctx context.Context, s *session) (Measurement, error) {
	leader, err := s.members.FindLeader(ctx)
	if err != nil {
		return Measurement{}, err
	}
	members := s.members.GetMembers()
	member := members[(slices.Index(members, leader)+1)%len(members)]
	measurement, err := s.measureTask(ctx, func() (tally, error) {
		return s.runClosedLoop(ctx, 1, func() bool { return true }, func(ctx context.Context, _ *clientv3.Client) error {
			if err := errors.Join(member.Kill(), member.Start()); err != nil {
				return err
			}
			return member.WaitUntilReady(ctx)
		})
	})
	if err != nil {
		return Measurement{}, err
	}
	// gRPC's reconnection backoff would keep the next row's requests off the member.
	for _, client := range s.connections {
		client.ActiveConnection().ResetConnectBackoff()
	}
	return measurement, clients.SleepFor(ctx, min(s.RowDuration, 500*time.Millisecond))
}
