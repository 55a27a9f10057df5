package watchcatchup

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"levee.example/levee/internal/bench/workload"
)

const (
	// Smaller objects than those of the history shorten the load.
	loadedObjectBytes   = 1000
	writesPerTxn        = 20
	concurrentTxnCount  = 48
	historyWriteIDStart = 1 << 40
)

// LoadResult is the cost of the writes of the history.
type LoadResult struct {
	EventCount        int
	Duration, CPUTime time.Duration
	DiskWriteBytes    int64
}

// writeData loads every key, compacts, and then writes the history as fast as the member accepts it.
func (s *session) writeData(ctx context.Context) (err error) {
	connection, err := s.dialMember()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, connection.Close()) }()
	client, loadTraffic := pb.NewKVClient(connection), s.traffic
	loadTraffic.MeanObjectSizeBytes = loadedObjectBytes
	if err := s.sendBatches(ctx, client, loadTraffic.GenerateLoad(), 0); err != nil {
		return err
	}
	s.loadRevision = s.journal[len(s.journal)-1].revision
	if _, err := client.Compact(ctx, &pb.CompactionRequest{Revision: s.loadRevision, Physical: true}); err != nil {
		return err
	}
	if err := s.startIdleWatch(ctx, connection); err != nil {
		return err
	}
	loadedCount, startTime := len(s.journal), time.Now()
	before, err := s.member.GetUsage()
	if err = errors.Join(err, s.sendBatches(ctx, client, s.generateHistory, historyWriteIDStart)); err != nil {
		return err
	}
	after, err := s.member.GetUsage()
	s.options.OnLoad(LoadResult{len(s.journal) - loadedCount, time.Since(startTime), after.CPUTime - before.CPUTime, after.DiskWriteBytes - before.DiskWriteBytes})
	return err
}

// startIdleWatch watches a key that is never written, until connection is closed. A member of a control plane always has watchers.
func (s *session) startIdleWatch(ctx context.Context, connection *grpc.ClientConn) error {
	stream, err := pb.NewWatchClient(connection).Watch(ctx)
	if err == nil {
		err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(s.keyspace.Root + "idle")}}})
	}
	if err == nil {
		_, err = stream.Recv()
	}
	return err
}

// generateHistory yields batches of distinct keys, as a Txn requires.
func (s *session) generateHistory(yield func([]workload.Write) bool) {
	var batch []workload.Write
	remainingCount := workload.ScaleCount(historyEventCount, s.options.Scale)
	for _, write := range s.traffic.GenerateWrites() {
		if remainingCount == 0 || len(batch) == writesPerTxn || slices.ContainsFunc(batch, func(other workload.Write) bool { return other.KeyIndex == write.KeyIndex }) {
			if !yield(batch) || remainingCount == 0 {
				return
			}
			batch = nil
		}
		batch, remainingCount = append(batch, write), remainingCount-1
	}
}

// sendBatches sends each batch as one Txn, and adds the changes to the journal.
func (s *session) sendBatches(ctx context.Context, client pb.KVClient, batches iter.Seq[[]workload.Write], writeID uint64) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentTxnCount)
	var mutex sync.Mutex
	source := s.traffic.NewValueSource()
	for batch := range batches {
		if groupContext.Err() != nil {
			break
		}
		firstWriteID := writeID
		writeID += uint64(len(batch))
		group.Go(func() error {
			changes, err := s.sendBatch(groupContext, client, source, batch, firstWriteID)
			mutex.Lock()
			defer mutex.Unlock()
			s.journal = append(s.journal, changes...)
			return err
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	slices.SortStableFunc(s.journal, func(a, b change) int { return cmp.Compare(a.revision, b.revision) })
	return err
}

func (s *session) sendBatch(ctx context.Context, client pb.KVClient, source *workload.ValueSource, batch []workload.Write, firstWriteID uint64) (changes []change, _ error) {
	request, checksums := &pb.TxnRequest{}, make([]uint32, len(batch))
	for index, write := range batch {
		key, operation := []byte(s.keyspace.FormatKey(write.KeyIndex)), &pb.RequestOp{}
		if write.IsDelete {
			operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}
		} else {
			put := &pb.PutRequest{Key: key}
			put.Value, checksums[index] = source.GenerateValue(write, firstWriteID+uint64(index), 0)
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: put}
		}
		request.Success = append(request.Success, operation)
	}
	response, err := client.Txn(ctx, request)
	if err != nil {
		return nil, err
	}
	for index, write := range batch {
		if !write.IsDelete || response.Responses[index].GetResponseDeleteRange().Deleted > 0 {
			changes = append(changes, change{response.Header.Revision, int32(write.KeyIndex), checksums[index], write.IsDelete})
		}
	}
	return changes, nil
}
