package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
)

// verifiedListInterval makes one in so many unary and Txn clients verify its
// responses. The others discard the bytes, which takes less CPU from the members.
const verifiedListInterval = 10

var errAbandoned = errors.New("the client abandoned the list")

func (r *runner) newRangeRequest(keyRange workload.KeyRange) *pb.RangeRequest {
	key, rangeEnd := r.keyspace.FormatRange(keyRange)
	return &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd)}
}

func (r *runner) getObjectPrefix(index int) workload.KeyRange {
	return r.keyspace.GetPrefixRange(index % r.keyspace.ObjectPrefixCount)
}

// sortedRecorder summarizes a list in descending order of modification revision.
type sortedRecorder struct {
	summary      history.Summary
	lastRevision int64
}

func (s *sortedRecorder) addKeyValue(keyValue *mvccpb.KeyValue) error {
	if keyValue.ModRevision > s.lastRevision {
		return fmt.Errorf("key %q at revision %d follows revision %d in a descending sort", keyValue.Key, keyValue.ModRevision, s.lastRevision)
	}
	digest, _, err := history.DigestKeyValue(keyValue)
	s.lastRevision, s.summary = keyValue.ModRevision, history.Summary{Count: s.summary.Count + 1, Digest: s.summary.Digest + digest}
	return err
}

// recordList lists keyRange once, and records it for verification.
func (r *runner) recordList(ctx context.Context, endpoint string, method listMethod, keyRange workload.KeyRange, isSorted bool) error {
	list := history.List{Client: string(r.Kind), Range: keyRange, StartTime: r.clock.GetTime()}
	request, recorder := r.newRangeRequest(keyRange), &history.ListRecorder{}
	addKeyValue, summary := recorder.AddKeyValue, &recorder.Summary
	if isSorted {
		request.SortTarget, request.SortOrder = pb.RangeRequest_MOD, pb.RangeRequest_DESCEND
		sorted := &sortedRecorder{lastRevision: math.MaxInt64}
		addKeyValue, summary = sorted.addKeyValue, &sorted.summary
	}
	var violation error
	parser := &listParser{addKeyValue: func(keyValue *mvccpb.KeyValue) error {
		violation = addKeyValue(keyValue)
		return violation
	}}
	err := callList(ctx, endpoint, method, request, func(body io.Reader) error { return parser.parseMessages(newMessageReader(body, 64<<10), method) })
	if err == nil && violation == nil && parser.count != summary.Count {
		violation = fmt.Errorf("a response with %d keys has count=%d", summary.Count, parser.count)
	}
	if violation != nil {
		r.addViolation(violation)
	} else if err == nil {
		list.Revision, list.Summary = parser.header.Revision, *summary
		r.addList(list)
		r.addCount(VerifiedCounter, 1)
	}
	return err
}

func (r *runner) repeatLargeLists(method listMethod) {
	r.markReady()
	runConcurrently(r.Count, func(index int) {
		r.repeatRequest(func() error {
			if index%verifiedListInterval == 0 {
				return r.recordList(r.active, r.getEndpoint(index/verifiedListInterval), method, r.getObjectPrefix(index/verifiedListInterval), false)
			}
			return callList(r.active, r.getEndpoint(index), method, r.newRangeRequest(r.getObjectPrefix(index)), func(body io.Reader) error {
				// Hiding Discard's ReadFrom makes the copy use the large buffer.
				sizeBytes, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, body, make([]byte, 256<<10))
				r.addCount("discarded MiB", sizeBytes>>20)
				return err
			})
		})
	})
}

func (r *runner) runUnaryRanges() { r.repeatLargeLists(rangeMethod) }
func (r *runner) runTxnRanges()   { r.repeatLargeLists(txnMethod) }

// runSortedRanges sorts whole prefixes with half of the clients, and namespaces with the others.
func (r *runner) runSortedRanges() {
	r.markReady()
	runConcurrently(r.Count, func(index int) {
		r.repeatRequest(func() error {
			keyRange := r.getObjectPrefix(index / 2)
			if index%2 == 1 {
				keyRange = r.keyspace.GetNamespaceRange(rand.IntN(r.keyspace.ObjectCount))
			}
			return r.recordList(r.active, r.getEndpoint(index), rangeMethod, keyRange, true)
		})
	})
}

// runAbandonedLists reads a part of each list. Half of the clients then stop
// reading, and the others disconnect and list again.
func (r *runner) runAbandonedLists() {
	r.markReady()
	runConcurrently(r.Count, func(index int) {
		method := []listMethod{rangeMethod, streamMethod, txnMethod}[index%3]
		r.repeatRequest(func() error {
			err := callList(r.active, r.getEndpoint(index/6), method, r.newRangeRequest(r.getObjectPrefix(index/2)), func(body io.Reader) error {
				if _, err := io.CopyN(io.Discard, body, rand.Int64N(4*windowBytes)); errors.Is(err, io.EOF) {
					return nil
				}
				r.addCount(abandonedCounter, 1)
				if index%2 == 0 {
					<-r.active.Done()
				}
				return errAbandoned
			})
			if errors.Is(err, errAbandoned) {
				return wait.SleepFor(r.active, retryInterval)
			}
			return err
		})
	})
}

// runCompleteLists lists every key once with each client, all from one member.
// Half of the clients use Range, and the others RangeStream.
func (r *runner) runCompleteLists() {
	r.markReady()
	runConcurrently(r.Count, func(index int) {
		method := []listMethod{rangeMethod, streamMethod}[index%2]
		if !r.retryRequest(r.ctx, func() error { return r.recordList(r.ctx, r.getEndpoint(0), method, r.getAllKeys(), false) }) {
			r.addFailure("a %s call did not complete", method.name)
		}
	})
}

// runLargeRange reads one prefix through clientv3, with Get and then with GetStream at the same revision.
func (r *runner) runLargeRange() {
	r.markReady()
	if err := r.compareRangeWithStream(); err != nil {
		r.addFailure("%v", err)
	}
}

func (r *runner) compareRangeWithStream() error {
	client, err := r.Config.DialOneMember(0)
	if err != nil {
		return err
	}
	list := history.List{Client: string(r.Kind), Range: r.getObjectPrefix(0), StartTime: r.clock.GetTime()}
	key, rangeEnd := r.keyspace.FormatRange(list.Range)
	response, err := client.Get(r.ctx, key, clientv3.WithRange(rangeEnd))
	if err != nil {
		return fmt.Errorf("unary Range: %w", err)
	}
	addKeyValues := func(recorder *history.ListRecorder, keyValues []*mvccpb.KeyValue) {
		for _, keyValue := range keyValues {
			if err := recorder.AddKeyValue(keyValue); err != nil {
				r.addViolation(err)
			}
		}
	}
	var unary, streamed history.ListRecorder
	addKeyValues(&unary, response.Kvs)
	list.Revision, list.Summary = response.Header.Revision, unary.Summary
	r.addList(list)
	chunks, err := client.GetStream(r.ctx, key, clientv3.WithRange(rangeEnd), clientv3.WithRev(list.Revision))
	if err != nil {
		return fmt.Errorf("start RangeStream: %w", err)
	}
	for chunk := range chunks {
		if err := chunk.Err(); err != nil {
			return fmt.Errorf("receive from RangeStream: %w", err)
		}
		addKeyValues(&streamed, chunk.Kvs)
	}
	if unary.Summary != streamed.Summary {
		r.addViolation(fmt.Errorf("at revision %d, Range returned %+v and RangeStream %+v", list.Revision, unary.Summary, streamed.Summary))
	}
	r.addCount("bytes equal in Range and RangeStream", unary.SizeBytes)
	return nil
}
