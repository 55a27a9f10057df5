package record

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/bench/verify/history"
)

// NewPut returns the action that writes a new value of valueSizeBytes to key.
func NewPut(key string, valueSizeBytes int) history.Action {
	return history.Action{Kind: history.ActionPut, Keys: history.KeyRange{Start: key}, ValueSizeBytes: valueSizeBytes}
}

// NewDelete returns the action that deletes key.
func NewDelete(key string) history.Action {
	return history.Action{Kind: history.ActionDelete, Keys: history.KeyRange{Start: key}}
}

// NewGet returns the action that reads key.
func NewGet(key string) history.Action {
	return history.Action{Kind: history.ActionGet, Keys: history.KeyRange{Start: key}}
}

// WriteActions runs the actions as an unconditional transaction.
func (c *Client) WriteActions(ctx context.Context, actions ...history.Action) history.Write {
	return c.WriteTransaction(ctx, history.Transaction{Then: actions})
}

// WriteTransaction sends the transaction once. Its Then must not be empty.
func (c *Client) WriteTransaction(ctx context.Context, transaction history.Transaction) history.Write {
	transaction.Then, transaction.Else = slices.Clone(transaction.Then), slices.Clone(transaction.Else)
	request := &pb.TxnRequest{Success: c.buildOperations(transaction.Then), Failure: c.buildOperations(transaction.Else)}
	for _, condition := range transaction.Conditions {
		request.Compare = append(request.Compare, &pb.Compare{
			Key: []byte(condition.Key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: condition.ModRevision},
		})
	}
	call := c.beginCall(ctx)
	response, err := c.sendTransaction(call.ctx, request)
	write := history.Write{Call: call.endCall(err), Transaction: transaction}
	if err == nil {
		write.HeaderRevision, write.IsSucceeded = response.GetHeader().GetRevision(), response.Succeeded
		for _, operation := range response.Responses {
			read, deleted := operation.GetResponseRange(), operation.GetResponseDeleteRange()
			write.Results = append(write.Results, history.Result{
				KeyValues: appendKeyValues(appendKeyValues(nil, operation.GetResponsePut().GetPrevKv()), append(read.GetKvs(), deleted.GetPrevKvs()...)...),
				Count:     read.GetCount() + deleted.GetDeleted(),
			})
		}
	}
	c.recorder.observeRevision(write.HeaderRevision)
	c.recorder.UpdateHistory(func(h *history.History) { h.Writes = append(h.Writes, write) })
	return write
}

// buildOperations generates the values of the puts and sets their ValueHash.
func (c *Client) buildOperations(actions []history.Action) []*pb.RequestOp {
	operations := make([]*pb.RequestOp, len(actions))
	for i, action := range actions {
		key, end := []byte(action.Keys.Start), []byte(action.Keys.End)
		operations[i] = &pb.RequestOp{}
		switch action.Kind {
		case history.ActionPut:
			value := c.recorder.values.generateValue(action.ValueSizeBytes)
			actions[i].ValueHash = hashValue(value)
			operations[i].Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, Lease: action.Lease, PrevKv: action.ReturnsPrevious}}
		case history.ActionDelete:
			operations[i].Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: action.ReturnsPrevious}}
		case history.ActionGet:
			operations[i].Request = &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: end}}
		}
	}
	return operations
}

// sendTransaction uses Put or DeleteRange where one of them is equivalent.
func (c *Client) sendTransaction(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	client := pb.NewKVClient(c.connection)
	if len(request.Compare) > 0 || len(request.Success) > 1 || request.Success[0].GetRequestRange() != nil {
		return client.Txn(ctx, request)
	}
	if put := request.Success[0].GetRequestPut(); put != nil {
		response, err := client.Put(ctx, put)
		operation := &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: response}}
		return &pb.TxnResponse{Header: response.GetHeader(), Succeeded: true, Responses: []*pb.ResponseOp{operation}}, err
	}
	response, err := client.DeleteRange(ctx, request.Success[0].GetRequestDeleteRange())
	operation := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: response}}
	return &pb.TxnResponse{Header: response.GetHeader(), Succeeded: true, Responses: []*pb.ResponseOp{operation}}, err
}

// CompactRevision sends a Compact request. To keep the reference history
// complete, revision must not be above Observer.GetRevision.
func (c *Client) CompactRevision(ctx context.Context, revision int64, isPhysical bool) history.Compaction {
	call := c.beginCall(ctx)
	_, err := pb.NewKVClient(c.connection).Compact(call.ctx, &pb.CompactionRequest{Revision: revision, Physical: isPhysical})
	compaction := history.Compaction{Call: call.endCall(err), Revision: revision}
	c.recorder.UpdateHistory(func(h *history.History) { h.Compactions = append(h.Compactions, compaction) })
	return compaction
}
