package record

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/bench/verify/history"
)

// ReadRange sends a Range or RangeStream request and receives the whole response.
func (c *Client) ReadRange(ctx context.Context, request history.ReadRequest) history.Read {
	return c.ReadRangeWithHook(ctx, request, func() {})
}

// ReadRangeWithHook is ReadRange, but calls afterFirstChunk between the first two
// receives of a stream, which is stalled until the hook returns.
func (c *Client) ReadRangeWithHook(ctx context.Context, request history.ReadRequest, afterFirstChunk func()) history.Read {
	client, read := pb.NewKVClient(c.connection), history.Read{ReadRequest: request}
	message := &pb.RangeRequest{
		Key: []byte(request.Keys.Start), RangeEnd: []byte(request.Keys.End), Revision: request.Revision, Limit: request.Limit,
		Serializable: request.IsSerializable, CountOnly: request.IsCountOnly, KeysOnly: request.IsKeysOnly,
	}
	call := c.beginCall(ctx)
	if request.IsStream {
		stream, err := client.RangeStream(call.ctx, message)
		for isFirst := true; err == nil; isFirst = false {
			var chunk *pb.RangeStreamResponse
			chunk, err = stream.Recv()
			mergeResponse(&read, chunk.GetRangeResponse())
			if isFirst && err == nil {
				afterFirstChunk()
			}
		}
		read.Call = call.endCall(err)
	} else {
		response, err := client.Range(call.ctx, message)
		read.Call = call.endCall(err)
		mergeResponse(&read, response)
	}
	c.recorder.observeRevision(read.GetHeaderRevision())
	c.recorder.UpdateHistory(func(h *history.History) { h.Reads = append(h.Reads, read) })
	return read
}

// mergeResponse has the semantics of proto.Merge. response may be nil.
func mergeResponse(read *history.Read, response *pb.RangeResponse) {
	if header := response.GetHeader(); header != nil {
		read.HeaderRevisions = append(read.HeaderRevisions, header.Revision)
	}
	read.KeyValues = appendKeyValues(read.KeyValues, response.GetKvs()...)
	if response.GetCount() != 0 {
		read.Count = response.GetCount()
	}
	read.HasMore = read.HasMore || response.GetMore()
}

// HashRevision sends a HashKV request.
func (c *Client) HashRevision(ctx context.Context, revision int64) history.Hash {
	call := c.beginCall(ctx)
	response, err := pb.NewMaintenanceClient(c.connection).HashKV(call.ctx, &pb.HashKVRequest{Revision: revision})
	hash := history.Hash{Call: call.endCall(err), Revision: revision, CompactRevision: response.GetCompactRevision(), Value: response.GetHash()}
	c.recorder.UpdateHistory(func(h *history.History) { h.Hashes = append(h.Hashes, hash) })
	return hash
}
