package clients

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"levee.example/levee/internal/bench/history"
)

// listWithRetries returns the revision of a complete list, or zero if ctx ends
// first or an answer is wrong.
func (r *reader) listWithRetries(ctx context.Context) int64 {
	for ctx.Err() == nil {
		client := r.connection.getClient()
		attempt := &listAttempt{reader: r, record: history.List{Client: r.name, Range: r.Range, StartTime: r.group.clock.GetTime()}}
		if err := attempt.receiveList(ctx, client); err != nil {
			r.recoverFromError(ctx, "list", client, err)
			if errors.Is(err, errWrongAnswer) {
				return 0
			}
			continue
		}
		r.backoff = 0
		r.lists = append(r.lists, attempt.record)
		r.firstListTime.CompareAndSwap(0, int64(r.group.clock.GetTime()))
		return attempt.record.Revision
	}
	return 0
}

// listAttempt is one list at one revision.
type listAttempt struct {
	*reader
	record   history.List
	recorder history.ListRecorder
	// readyTime is when a slow reader has finished with the bytes so far.
	readyTime time.Duration
}

func (a *listAttempt) receiveList(ctx context.Context, client *clientv3.Client) error {
	key, rangeEnd := a.group.keyspace.FormatRange(a.Range)
	receive := a.receiveStream
	if a.PageSize > 0 {
		receive = a.receivePages
	}
	if err := receive(ctx, client, key, rangeEnd); err != nil {
		return err
	}
	if a.record.Revision <= 0 {
		return markWrongAnswer(fmt.Errorf("the list has revision %d", a.record.Revision))
	}
	a.record.Summary = a.recorder.Summary
	return nil
}

// newKV returns client's KV interface, with a decoder that passes each key-value
// to the recorder unless the standard decoder was requested.
func (a *listAttempt) newKV(client *clientv3.Client, decoder *listDecoder) clientv3.KV {
	if a.group.config.usesStandardDecoder() {
		return client
	}
	return clientv3.NewKVFromKVClient(&decodingKVClient{KVClient: clientv3.RetryKVClient(client), option: grpc.ForceCodecV2(decoder)}, client)
}

// addResponse takes a chunk or a page, and the recorder's state after the
// key-values that listDecoder removed from it.
func (a *listAttempt) addResponse(ctx context.Context, response *pb.RangeResponse, decoded decodedMessage) error {
	previousSizeBytes := a.recorder.SizeBytes
	if !a.group.config.usesStandardDecoder() {
		a.recorder = decoded.recorder
	}
	err := decoded.err
	for i := 0; err == nil && i < len(response.GetKvs()); i++ {
		err = a.recorder.AddKeyValue(response.Kvs[i])
	}
	if err != nil {
		return markWrongAnswer(err)
	}
	sizeBytes := a.recorder.SizeBytes - previousSizeBytes
	a.group.listedBytes.Add(sizeBytes)
	if a.ListBytesPerSecond == 0 {
		return nil
	}
	// The credit absorbs the lateness of timers, but not a wait for the server.
	const maxCredit = 50 * time.Millisecond
	a.readyTime = max(a.readyTime, a.group.clock.GetTime()-maxCredit) + time.Duration(sizeBytes)*time.Second/time.Duration(a.ListBytesPerSecond)
	return a.group.clock.SleepUntil(ctx, a.readyTime)
}

func (a *listAttempt) receiveStream(ctx context.Context, client *clientv3.Client, key, rangeEnd string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	decoder := &listDecoder{}
	chunks, err := a.newKV(client, decoder).GetStream(ctx, key, clientv3.WithRange(rangeEnd))
	if err != nil {
		return err
	}
	defer func() {
		// GetStream's goroutine exits only after it has sent the stream's error.
		cancel()
		for range chunks {
		}
	}()
	var last *pb.RangeResponse
	for chunk := range chunks {
		if err := chunk.Err(); err != nil {
			return err
		}
		last = chunk.RangeResponse
		if err := a.addResponse(ctx, last, decoder.takeChunk()); err != nil {
			return err
		}
		if revision := last.GetHeader().GetRevision(); revision != 0 {
			if a.record.Revision != 0 && a.record.Revision != revision {
				return markWrongAnswer(fmt.Errorf("one stream has revisions %d and %d", a.record.Revision, revision))
			}
			a.record.Revision = revision
		}
	}
	return checkPage(last, a.recorder.Summary.Count, a.recorder.Summary.Count)
}

func (a *listAttempt) receivePages(ctx context.Context, client *clientv3.Client, key, rangeEnd string) error {
	pageSize := int64(a.PageSize)
	var totalCount int64
	for {
		decoder := &listDecoder{recorder: a.recorder}
		page, err := a.newKV(client, decoder).Get(ctx, key, clientv3.WithRange(rangeEnd), clientv3.WithLimit(pageSize), clientv3.WithRev(a.record.Revision))
		if err != nil {
			return err
		}
		if a.record.Revision == 0 {
			a.record.Revision, totalCount = page.Header.GetRevision(), page.Count
		}
		previousCount := a.recorder.Summary.Count
		if err := a.addResponse(ctx, (*pb.RangeResponse)(page), decoder.page); err != nil {
			return err
		}
		keyCount, remainingCount := a.recorder.Summary.Count-previousCount, totalCount-previousCount
		if keyCount != min(pageSize, remainingCount) {
			return markWrongAnswer(fmt.Errorf("a page with limit %d has %d of the remaining %d keys", pageSize, keyCount, remainingCount))
		}
		if err := checkPage((*pb.RangeResponse)(page), keyCount, remainingCount); err != nil || !page.More {
			return err
		}
		key = string(a.recorder.GetLastKey()) + "\x00"
	}
}

// checkPage checks the count and more fields of a response that has keyCount of
// the remainingCount keys from its start key on.
func checkPage(response *pb.RangeResponse, keyCount, remainingCount int64) error {
	if response.GetCount() != remainingCount || response.GetMore() != (keyCount < remainingCount) {
		return markWrongAnswer(fmt.Errorf("a response with %d of the remaining %d keys has count=%d and more=%t",
			keyCount, remainingCount, response.GetCount(), response.GetMore()))
	}
	return nil
}
