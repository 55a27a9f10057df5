package follow

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	// smallResponseBytes is the largest response that watchBudgetBytes covers.
	smallResponseBytes = 3 << 20
	// responseBudgetDivisor is the fraction of the memory budget for larger responses. Each is in memory twice.
	responseBudgetDivisor = 8
	// fragmentBytes is the part of a response that is decoded at a time.
	fragmentBytes = 256 << 10
	// minFragmentedEventBytes is the mean size of events below which etcd needs seconds or minutes for one fragment.
	minFragmentedEventBytes = 500
)

// errDeletionTooLarge means that the copy needs a new snapshot, although the source has the history.
var errDeletionTooLarge = errors.New("etcd has deleted more keys at once than --memory-budget allows a watch to receive")

// responseBudget limits the sum of the responses above smallResponseBytes that the watches of a feed may receive.
type responseBudget struct {
	*semaphore.Weighted
	maxBytes int64
}

func newResponseBudget(budgetBytes int64) *responseBudget {
	return &responseBudget{Weighted: semaphore.NewWeighted(budgetBytes / responseBudgetDivisor), maxBytes: budgetBytes / responseBudgetDivisor}
}

// etcdWatch divides etcd's responses into fragments itself, because etcd's time for a fragment is quadratic in its events.
// When gRPC refuses a response for its size, the watch starts again with a reservation of that size. Only if that exceeds
// the whole budget, it asks etcd for fragments, or returns errDeletionTooLarge.
type etcdWatch struct {
	member *grpc.ClientConn
	budget *responseBudget
	// restartStream returns the first revision of a new stream.
	restartStream func() mvcc.Revision

	// stream is nil while none is open. cancel ends it.
	stream pb.Watch_WatchClient
	cancel context.CancelFunc
	// reservedBytes is zero, or the limit of stream.
	reservedBytes int64
	// receivedBytes is the size of the fragments since the last whole response.
	receivedBytes int
	// sourceRevision is that of the last header.
	sourceRevision int64
	// isOutsized means that stream has a reservation or etcd's fragments. canShrink means that the next response may need neither, or may not come soon.
	isOutsized, canShrink bool
	// isCreated means that the caller has got a response with Created.
	isCreated bool
	// undecoded is the rest of the last message, and isEtcdFragment means that further messages continue it.
	undecoded      []byte
	isEtcdFragment bool
}

func (w *etcdWatch) closeStream() {
	if w.cancel != nil {
		w.cancel()
	}
	w.budget.Release(w.reservedBytes)
	*w = etcdWatch{member: w.member, budget: w.budget, restartStream: w.restartStream, isCreated: w.isCreated}
}

// openStream replaces the stream by one that can receive a response of sizeBytes.
func (w *etcdWatch) openStream(ctx context.Context, sizeBytes int64) (err error) {
	w.closeStream()
	isFragmented, limitBytes := sizeBytes > w.budget.maxBytes, int64(smallResponseBytes)
	first := w.restartStream()
	if isFragmented && w.countDeletedKeys(ctx, first)*minFragmentedEventBytes > sizeBytes {
		return fmt.Errorf("%w: the events from revision %d on have %d bytes, and the limit is %d", errDeletionTooLarge, first, sizeBytes, w.budget.maxBytes)
	}
	if w.isOutsized = sizeBytes > smallResponseBytes; w.isOutsized && !isFragmented {
		// The response grows if the source has further revisions meanwhile.
		limitBytes = min(sizeBytes+sizeBytes/2, w.budget.maxBytes)
		if err := w.budget.Acquire(ctx, limitBytes); err != nil {
			return status.FromContextError(err).Err()
		}
		w.reservedBytes = limitBytes
	}
	options := []grpc.CallOption{grpc.ForceCodecV2(undecodedCodec{encoding.GetCodecV2(protocodec.Name)})}
	if !isFragmented {
		options = append(options, grpc.MaxCallRecvMsgSize(int(limitBytes)))
	}
	ctx, w.cancel = context.WithCancel(ctx)
	w.stream, err = startWatchWithOptions(ctx, w.member, first, isFragmented, options...)
	return err
}

// countDeletedKeys returns by how many keys the revisions of one response from first on have shrunk the source, or zero after an error.
func (w *etcdWatch) countDeletedKeys(ctx context.Context, first mvcc.Revision) int64 {
	countKeys := func(revision mvcc.Revision) (*pb.RangeResponse, error) {
		return pb.NewKVClient(w.member).Range(ctx, &pb.RangeRequest{Key: lowestKey, RangeEnd: lowestKey, CountOnly: true, Revision: int64(revision)})
	}
	before, err := countKeys(first - 1)
	if err != nil {
		return 0
	}
	after, err := countKeys(min(first-1+etcdCatchUpRevisionCount, mvcc.Revision(before.Header.Revision)))
	if err != nil {
		return 0
	}
	return before.Count - after.Count
}

// receiveResponse is the Recv of a watch with fragments.
func (w *etcdWatch) receiveResponse(ctx context.Context) (response *pb.WatchResponse, err error) {
	if w.stream == nil || w.isOutsized && w.canShrink {
		err = w.openStream(ctx, 0)
	}
	for err == nil {
		if len(w.undecoded) == 0 {
			err = w.stream.RecvMsg(&w.undecoded)
		}
		if sizeBytes, isRefused := getRefusedSize(err); isRefused {
			err = w.openStream(ctx, sizeBytes)
		} else if err == nil {
			if response, err = w.decodeFragment(); err == nil && (!response.Created || response.Canceled || !w.isCreated) {
				w.isCreated = true
				return response, nil
			}
		}
	}
	return nil, err
}

// decodeFragment relies on each sequence of a message's fields being a message. Those of the events come last.
func (w *etcdWatch) decodeFragment() (*pb.WatchResponse, error) {
	sizeBytes := 0
	for sizeBytes < min(len(w.undecoded), fragmentBytes) {
		_, _, fieldBytes := protowire.ConsumeField(w.undecoded[sizeBytes:])
		if fieldBytes < 0 {
			return nil, fmt.Errorf("decode a watch response: %w", protowire.ParseError(fieldBytes))
		}
		sizeBytes += fieldBytes
	}
	response := &pb.WatchResponse{}
	if err := proto.Unmarshal(w.undecoded[:sizeBytes], response); err != nil {
		return nil, fmt.Errorf("decode a watch response: %w", err)
	}
	// Only the first part of a fragment of etcd says that it is one.
	w.isEtcdFragment = w.isEtcdFragment || response.Fragment
	w.undecoded, w.receivedBytes = w.undecoded[sizeBytes:], w.receivedBytes+sizeBytes
	if response.Fragment = w.isEtcdFragment || len(w.undecoded) > 0; len(w.undecoded) == 0 {
		w.undecoded, w.isEtcdFragment = nil, false
	}
	w.sourceRevision = max(w.sourceRevision, response.Header.GetRevision())
	if eventCount := len(response.Events); !response.Fragment && eventCount > 0 {
		// An idle stream must not keep a reservation for which an earlier interval waits.
		w.canShrink = w.receivedBytes <= smallResponseBytes/2 || response.Events[eventCount-1].Kv.ModRevision >= w.sourceRevision
		w.receivedBytes = 0
	}
	return response, nil
}

// getRefusedSize returns the size of the message that gRPC has refused with err. Only its text has it.
func getRefusedSize(err error) (sizeBytes int64, isRefused bool) {
	if err == nil {
		return 0, false
	}
	_, err = fmt.Sscanf(status.Convert(err).Message(), "grpc: received message larger than max (%d vs. %d)", &sizeBytes, new(int64))
	return sizeBytes, err == nil
}

// undecodedCodec receives each message into a *[]byte.
type undecodedCodec struct{ encoding.CodecV2 }

func (undecodedCodec) Unmarshal(data mem.BufferSlice, message any) error {
	*message.(*[]byte) = data.Materialize()
	return nil
}
