package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// A full list is cheaper once over 1/maxChangedDivisor of the view's keys, and over minChangeLimit, have
	// changed: a member reads and compresses it once for all clients, and the changes once for each.
	maxChangedDivisor, minChangeLimit = 5, 1000
	// maxBatchLength is the default limit on the operations of a Txn.
	maxBatchLength = 128
)

var errRollbackUndetectable = fmt.Errorf("%w: the server may keep its cluster ID after a restore", ErrFullListRequired)

// An interval is the keys in [startKey, endKey). candidates is a sorted superset of those
// that exist at the new revision. So if the counts are equal, the sets are.
type interval struct {
	startKey, endKey string
	candidates       []string
	// keyCount is the number of keys at the new revision, once that is known.
	keyCount int
}

// resynchronize brings view from a compacted position to the current one. It changes view only if it succeeds.
func (s *session) resynchronize(ctx context.Context, view KeyedView) error {
	var events []*mvccpb.Event
	viewKeys := slices.Sorted(view.GetKeys())
	changeLimit := max(len(viewKeys)/maxChangedDivisor, minChangeLimit)
	changes := s.newList(s.position.Revision+1, func(keyValue *mvccpb.KeyValue) error {
		if len(events) == changeLimit {
			return fmt.Errorf("%w: more than %d keys have changed", ErrFullListRequired, changeLimit)
		}
		events = append(events, &mvccpb.Event{Kv: proto.CloneOf(keyValue)})
		return nil
	})
	changes.historyID = s.historyID
	if err := s.callWithRetries(ctx, listCall, changes.receiveStream); status.Code(err) == codes.Unimplemented {
		return errRollbackUndetectable
	} else if err != nil {
		return err
	}
	// Each key that exists now either is in the view, or has changed.
	deletedKeys, err := s.findDeletedKeys(ctx, changes.position, interval{startKey: s.request.Key, endKey: s.request.RangeEnd, candidates: mergeKeys(viewKeys, events)})
	if err != nil {
		return err
	}
	for _, key := range deletedKeys {
		events = append(events, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(key), ModRevision: changes.position.Revision}})
	}
	for _, event := range events {
		if err := s.applyEvent(event); err != nil {
			return err
		}
	}
	return s.commitPosition(changes.position)
}

// mergeKeys returns the union of keys and the keys of events. All three are in key order.
func mergeKeys(keys []string, events []*mvccpb.Event) []string {
	merged := make([]string, 0, len(keys)+len(events))
	for _, event := range events {
		key := string(event.Kv.Key)
		if index, isFound := slices.BinarySearch(keys, key); !isFound {
			merged, keys = append(append(merged, keys[:index]...), key), keys[index:]
		}
	}
	return append(merged, keys...)
}

// findDeletedKeys bisects each interval that has deletions. The count of a lower half also gives that of the upper half.
func (s *session) findDeletedKeys(ctx context.Context, position Position, whole interval) (deletedKeys []string, _ error) {
	if keys := whole.candidates; len(keys) > 0 && (!s.request.containsKey([]byte(keys[0])) || !s.request.containsKey([]byte(keys[len(keys)-1]))) {
		return nil, fmt.Errorf("%w: the view's keys %q to %q exceed [%q, %q)", ErrFullListRequired, keys[0], keys[len(keys)-1], whole.startKey, whole.endKey)
	}
	intervals, batchLength := []interval{whole}, maxBatchLength
	err := s.setKeyCounts(ctx, position, intervals, &batchLength)
	for err == nil && len(intervals) > 0 {
		var lowerHalves, upperHalves []interval
		for _, counted := range intervals {
			switch keys, middle := counted.candidates, len(counted.candidates)/2; {
			case counted.keyCount < 0:
				return nil, fmt.Errorf("%w: the counts imply %d keys in [%q, %q)", ErrInvalidResponse, counted.keyCount, counted.startKey, counted.endKey)
			case counted.keyCount > len(keys):
				return nil, fmt.Errorf("%w: the view lacks unchanged keys in [%q, %q)", ErrFullListRequired, counted.startKey, counted.endKey)
			case counted.keyCount == 0:
				deletedKeys = append(deletedKeys, keys...)
			case counted.keyCount < len(keys):
				lowerHalves = append(lowerHalves, interval{counted.startKey, keys[middle], keys[:middle], 0})
				upperHalves = append(upperHalves, interval{keys[middle], counted.endKey, keys[middle:], counted.keyCount})
			}
		}
		err = s.setKeyCounts(ctx, position, lowerHalves, &batchLength)
		for index := range upperHalves {
			upperHalves[index].keyCount -= lowerHalves[index].keyCount
		}
		intervals = slices.Concat(lowerHalves, upperHalves)
	}
	return deletedKeys, err
}

// setKeyCounts counts up to *batchLength intervals in one Txn, and lowers that limit if the server refuses it.
func (s *session) setKeyCounts(ctx context.Context, position Position, intervals []interval, batchLength *int) error {
	for len(intervals) > 0 {
		batch := intervals[:min(len(intervals), *batchLength)]
		responses, err := s.countKeys(ctx, position, batch)
		switch {
		case isRequestTooLarge(err) && len(batch) > 1:
			*batchLength = len(batch) / 2
			continue
		case isRequestTooLarge(err):
			return fmt.Errorf("%w: the server refuses a Txn with one count: %w", ErrFullListRequired, err)
		case err != nil:
			return err
		}
		for index, response := range responses {
			batch[index].keyCount = int(response.GetResponseRange().GetCount())
		}
		intervals = intervals[len(batch):]
	}
	return nil
}

// isRequestTooLarge requires an error that is not retryable.
func isRequestTooLarge(err error) bool {
	return errors.Is(err, rpctypes.ErrTooManyOps) || errors.Is(err, rpctypes.ErrRequestTooLarge) || status.Code(err) == codes.ResourceExhausted
}

func newCountOperation(key, rangeEnd string, revision int64) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd), Revision: revision, CountOnly: true}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

// countKeys returns one RangeResponse for each interval.
func (s *session) countKeys(ctx context.Context, position Position, intervals []interval) ([]*pb.ResponseOp, error) {
	var request pb.TxnRequest
	for _, counted := range intervals {
		request.Success = append(request.Success, newCountOperation(counted.startKey, counted.endKey, position.Revision))
	}
	var response *pb.TxnResponse
	if err := s.callWithRetries(ctx, unaryCall, func(ctx context.Context, call *memberCall) (err error) {
		response, err = pb.NewKVClient(call.connection).Txn(ctx, &request)
		return err
	}); err != nil {
		return nil, err
	}
	s.backoff = 0
	if len(response.Responses) != len(intervals) || slices.ContainsFunc(response.Responses, func(operation *pb.ResponseOp) bool {
		return operation.GetResponseRange() == nil || operation.GetResponseRange().Count < 0
	}) {
		return nil, fmt.Errorf("%w: the %d responses to a Txn are not %d counts", ErrInvalidResponse, len(response.Responses), len(intervals))
	}
	return response.Responses, position.checkClusterID(response.Header.GetClusterId())
}
