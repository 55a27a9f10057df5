package watch

import (
	"cmp"
	"errors"
	"math/bits"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/budget"
)

const (
	// writeOverheadBytes is the memory of one queued write, apart from its data.
	writeOverheadBytes = 384
	// Buffer sizes are the powers of two from 1<<minBufferShift to 1<<maxBufferShift, plus maxPrefixBytes.
	minBufferShift = 7
	maxBufferShift = 18
	// A stream may queue 1/sendShareDivisor of an empty send pool.
	sendShareDivisor = 128
	// transportQueueBytes is the queue size at which Transport.Write blocks.
	transportQueueBytes = 64 << 10
	// minimumBatchBytes lets a typical event be a single write when the send pool is nearly full.
	minimumBatchBytes = 8 << 10
)

// errEvicted ends the sender of an evicted stream.
var errEvicted = errors.New("stream was evicted")

// errClientBlocked means that the client accepted too little within a timeout.
var errClientBlocked = errors.New("client is blocked")

// sendBuffer is the data of one write to the transport.
type sendBuffer struct {
	data        []byte
	reservation *budget.Reservation
	stream      *stream
	// vector and release are the arguments of Transport.Write, kept here to save allocations.
	vector  [1][]byte
	release func(isReusable bool)
}

// bufferPool recycles sendBuffers by size class.
type bufferPool [maxBufferShift + 1]sync.Pool

func getBufferShift(sizeBytes int) int {
	return max(bits.Len(uint(max(sizeBytes-maxPrefixBytes, 1)-1)), minBufferShift)
}

// computeWriteCostBytes returns the memory that a queued write of sizeBytes holds.
func computeWriteCostBytes(sizeBytes int) int64 {
	return 1<<getBufferShift(sizeBytes) + maxPrefixBytes + writeOverheadBytes
}

func (p *bufferPool) allocateBuffer(sizeBytes int) *sendBuffer {
	shift := getBufferShift(sizeBytes)
	buffer, _ := p[shift].Get().(*sendBuffer)
	if buffer == nil {
		buffer = &sendBuffer{data: make([]byte, 1<<shift+maxPrefixBytes)}
		buffer.release = func(isReusable bool) {
			buffer.reservation.Release()
			buffer.stream.recordRelease(computeWriteCostBytes(len(buffer.data)))
			if isReusable {
				p.recycleBuffer(buffer)
			}
		}
	}
	buffer.data = buffer.data[:sizeBytes]
	return buffer
}

func (p *bufferPool) recycleBuffer(buffer *sendBuffer) {
	buffer.reservation, buffer.stream = nil, nil
	p[getBufferShift(len(buffer.data))].Put(buffer)
}

// computeSendLimits returns the bytes that a stream may have queued before a
// write, and the size of that write. Both shrink with the cube of the pool's free
// fraction: a few busy streams get large batches, each further stalled stream
// takes less, and a stream with an empty queue can always write.
func computeSendLimits(poolBytes, usedBytes int64, maxBatchBytes int) (queueLimitBytes int64, batchLimitBytes int) {
	freeFraction := 1 - float64(usedBytes)/float64(poolBytes)
	shareBytes := max(int64(float64(poolBytes/sendShareDivisor)*freeFraction*freeFraction*freeFraction), 1)
	// A power of two wastes none of its buffer.
	batchLimitBytes = min(max(1<<(bits.Len64(uint64(shareBytes))-1), minimumBatchBytes), maxBatchBytes)
	return min(max(shareBytes-int64(batchLimitBytes), 1), int64(maxBatchBytes), transportQueueBytes), batchLimitBytes
}

// waitForSendCapacity waits until the stream may write or read ahead, and
// returns the limit for that write.
func (s *stream) waitForSendCapacity() (batchLimitBytes int, err error) {
	if !s.isWithinRevision || !s.canReadAhead() {
		if err := s.flushReadAhead(); err != nil {
			return 0, err
		}
		return s.waitForClient(0)
	}
	if !s.readAhead.isActive {
		if batchLimitBytes, err = s.waitForClient(s.hub.options.MonitorInterval); !errors.Is(err, errClientBlocked) {
			return batchLimitBytes, err
		}
		s.readAhead.isActive = true
	}
	_, batchLimitBytes = s.getSendLimits()
	return batchLimitBytes, nil
}

func (s *stream) getSendLimits() (queueLimitBytes int64, batchLimitBytes int) {
	pool := s.hub.options.SendPool
	return computeSendLimits(pool.GetLimitBytes(), pool.GetUsedBytes(), s.hub.options.BatchSizeBytes)
}

// waitForClient waits until the stream's queue is below its limit, and returns
// errClientBlocked after a timeout that is not 0. The limit is at most the
// transport's own, so this is the only place where a sender waits for its client.
// An eviction takes effect between revisions, because a truncated message would
// hide the status.
func (s *stream) waitForClient(timeout time.Duration) (batchLimitBytes int, err error) {
	var expired <-chan time.Time
	for {
		if !s.isWithinRevision && s.evictionReason.Load() != nil {
			return 0, errEvicted
		}
		queueLimitBytes, batchLimitBytes := s.getSendLimits()
		if s.queuedBytes.Load() < queueLimitBytes {
			return batchLimitBytes, nil
		}
		if timeout != 0 && expired == nil {
			expired = time.After(timeout)
		}
		s.leaveWorker()
		s.isBlocked.Store(true)
		if s.queuedBytes.Load() >= queueLimitBytes {
			select {
			case <-s.changed:
			case <-expired:
				err = errClientBlocked
			case <-s.ctx.Done():
			}
		}
		s.isBlocked.Store(false)
		if err := cmp.Or(s.ctx.Err(), err); err != nil {
			return 0, err
		}
	}
}

// reserveSendBytes waits without a timeout: a shortage in the server ends no stream.
func (s *stream) reserveSendBytes(sizeBytes int64) (*budget.Reservation, error) {
	pool := s.hub.options.SendPool
	if reservation, ok := pool.TryReserve(s.transport.GetClientID(), sizeBytes); ok {
		return reservation, nil
	}
	s.leaveWorker()
	if s.readAhead.isActive {
		// The stream must not wait for memory that only its own writes would free.
		if err := s.flushReadAhead(); err != nil {
			return nil, err
		}
		if _, err := s.waitForClient(0); err != nil {
			return nil, err
		}
	}
	for {
		reservation, err := pool.Reserve(s.ctx, s.transport.GetClientID(), min(sizeBytes, pool.GetLimitBytes()))
		if !errors.Is(err, budget.ErrExhausted) {
			return reservation, err
		}
	}
}

// writeBuffer gives buffer and its reservation to the transport, or to the
// read-ahead queue. It starts a message of messageBytes, unless that is 0.
func (s *stream) writeBuffer(buffer *sendBuffer, messageBytes int) error {
	costBytes := computeWriteCostBytes(len(buffer.data))
	buffer.reservation.Shrink(costBytes)
	if s.readAhead.isActive {
		s.readAhead.writes = append(s.readAhead.writes, pendingWrite{buffer, messageBytes})
		s.readAhead.sizeBytes.Add(costBytes)
		return nil
	}
	if messageBytes != 0 {
		s.hub.metrics.sentResponses.Inc()
		s.transport.BeginMessage(messageBytes)
	}
	s.queuedBytes.Add(costBytes)
	s.hub.metrics.sentBytes.Add(float64(len(buffer.data)))
	buffer.stream, buffer.vector[0] = s, buffer.data
	return s.transport.Write(buffer.vector[:], buffer.release)
}

func (s *stream) writeMessage(buffer *sendBuffer) error {
	return s.writeBuffer(buffer, len(buffer.data))
}

// recordRelease runs on the transport's goroutines.
func (s *stream) recordRelease(costBytes int64) {
	s.releaseCount.Add(1)
	s.queuedBytes.Add(-costBytes)
	if s.isBlocked.Load() {
		s.changed.Notify()
	}
}

// sendResponse sends a response without events. It completes the header, whose revision the caller sets.
func (s *stream) sendResponse(response *pb.WatchResponse) error {
	identity := s.getIdentity()
	response.Header.ClusterId, response.Header.MemberId, response.Header.RaftTerm = identity.ClusterID, identity.MemberID, identity.Term
	// A cancellation can follow a fragment. It must not be read ahead, because nothing would flush it.
	if _, err := s.waitForClient(0); err != nil {
		return err
	}
	sizeBytes := proto.Size(response)
	reservation, err := s.reserveSendBytes(computeWriteCostBytes(sizeBytes))
	if err != nil {
		return err
	}
	buffer := s.hub.buffers.allocateBuffer(sizeBytes)
	buffer.reservation = reservation
	if _, err := (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(buffer.data[:0], response); err != nil {
		reservation.Release()
		return err
	}
	return s.writeMessage(buffer)
}
