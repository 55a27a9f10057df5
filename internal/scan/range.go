package scan

import (
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/mvcc"
)

// HeaderFunction returns the response header for the store's revision.
type HeaderFunction func(mvcc.Revision) *pb.ResponseHeader

// SendRange answers a valid Range request with one RangeResponse. Without an explicit
// revision it reads at one that is current during the call, so the caller makes the
// read linearizable by waiting before the call.
func (s *Scanner) SendRange(stream Stream, request *pb.RangeRequest, newHeader HeaderFunction) error {
	response := s.NewResponse(stream, nil)
	defer response.releaseSlot()
	selected, currentRevision, err := response.selectRange(request, false)
	if err != nil {
		return err
	}
	response.AppendHeader(newHeader(currentRevision))
	response.appendSelection(selected)
	response.appendRangeSummary(selected)
	return response.Send()
}

// SendRangeStream is like SendRange, but sends RangeStreamResponse chunks whose
// merge equals the RangeResponse. The last chunk has the header, count and more.
// No chunk is without keys, unless it is the only one.
func (s *Scanner) SendRangeStream(stream Stream, request *pb.RangeRequest, newHeader HeaderFunction) error {
	response := s.NewResponse(stream, nil)
	defer response.releaseSlot()
	selected, currentRevision, err := response.selectRange(request, true)
	if err != nil {
		return err
	}
	if selected.isMeasured && !selected.usesCache && selected.sizeBytes <= int64(s.chunkSizeBytes) {
		start := response.BeginField()
		response.AppendHeader(newHeader(currentRevision))
		response.appendSelection(selected)
		response.appendRangeSummary(selected)
		response.EndField(rangeResponseField, start)
		return response.Send()
	}
	if err := response.admitIfLarge(selected.sizeBytes); err != nil {
		return err
	}
	return response.sendSelection(selected, func(output *piece, isLast bool) error {
		if !selected.isMeasured {
			selected.keyCount += output.pairCount
		}
		if isLast {
			response.AppendHeader(newHeader(currentRevision))
			response.appendRangeSummary(selected)
			output.appendSlice(response.literal)
		}
		output.slices[0] = appendFieldPrefix(nil, rangeResponseField, int64(output.sizeBytes))
		stream.BeginMessage(len(output.slices[0]) + output.sizeBytes)
		return nil
	})
}

// selectRange chooses the read revision and measures the result. A large list is
// admitted first, so that its revision does not age in the queue.
func (r *Response) selectRange(request *pb.RangeRequest, isStreamed bool) (selected *selection, currentRevision mvcc.Revision, err error) {
	q := newRangeQuery(request)
	for {
		currentRevision, _ = r.scanner.store.GetRevisions()
		point := mvcc.AtRevision(currentRevision)
		if request.Revision > int64(currentRevision) {
			return nil, 0, fmt.Errorf("%w: read revision %d > current revision %d", mvcc.ErrFutureRevision, request.Revision, currentRevision)
		} else if request.Revision > 0 {
			point = mvcc.AtRevision(mvcc.Revision(request.Revision))
		}
		if err = r.checkCompaction(point); err == nil {
			selected, err = r.measureRequest(q, point, isStreamed)
		}
		switch {
		case errors.Is(err, mvcc.ErrCompacted) && !q.isContinuation && r.checkCompaction(point) != nil:
			// The client asked for the current revision, and there is a newer one.
		case err != nil || selected != nil:
			return selected, currentRevision, err
		case q.isContinuation:
			err = r.acquireSlot(priorityFixedRevision)
		default:
			err = r.acquireSlot(priorityNewList)
		}
		if err != nil && !errors.Is(err, mvcc.ErrCompacted) {
			return nil, 0, err
		}
	}
}

// measureRequest returns nil if the request must be admitted first.
func (r *Response) measureRequest(q query, point mvcc.Sequence, isStreamed bool) (*selection, error) {
	switch {
	case !r.isAdmitted && (isStreamed && q.limit == noLimit || !q.isContinuation):
		return r.measureSelection(q, point, r.scanner.admissionThresholdBytes)
	case !isStreamed:
		return r.measureWhole(q, point)
	case q.limit == noLimit && !q.isFiltered() && !q.isSorted():
		// The count is the number of keys sent, so the index need not be walked in advance.
		return &selection{query: q, point: point, stopKey: q.keyRange.End, usesCache: q.isCacheable()}, nil
	}
	return r.measureSelection(q, point, noLimit)
}
