package roofline

import (
	"strings"
	"sync"

	"github.com/RaduBerinde/btreemap"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// record is one immutable version of a key.
type record struct {
	createRevision, modRevision, version int64
	// encoded is a RangeResponse with only this key-value. Concatenated protobuf
	// messages merge, so a list is a sequence of these.
	encoded []byte
}

func (r *record) decodeKeyValue() *mvccpb.KeyValue {
	var response pb.RangeResponse
	mustDecode(r.encoded, &response)
	return response.Kvs[0]
}

// store holds the current keys, and every event since the start.
type store struct {
	// mutex protects all fields. It precedes the mutex of a watch stream.
	mutex    sync.Mutex
	revision int64
	records  *btreemap.BTreeMap[string, *record]
	events   []*event
	watchers watcherIndex
}

func newStore() *store {
	const degree = 32
	return &store{revision: 1, records: btreemap.New[string, *record](degree, strings.Compare), watchers: newWatcherIndex()}
}

func newHeader(revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{Revision: revision, RaftTerm: 1}
}

// keyRange is the half-open interval [start, end).
type keyRange struct{ start, end string }

func newKeyRange(key, rangeEnd []byte) keyRange {
	if len(rangeEnd) == 0 {
		return keyRange{string(key), string(key) + "\x00"}
	}
	return keyRange{string(key), string(rangeEnd)}
}

func (r keyRange) containsKey(key string) bool { return r.start <= key && key < r.end }

// takeSnapshot takes constant time, because the copy shares the tree's nodes.
func (s *store) takeSnapshot() (_ *btreemap.BTreeMap[string, *record], revision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.records.Clone(), s.revision
}

// applyTxn accepts only comparisons of a modification revision for equality.
func (s *store) applyTxn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !isTxnSupported(request) {
		return nil, errUnsupported
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &pb.TxnResponse{Header: newHeader(s.revision), Succeeded: true}
	operations := request.Success
	for _, comparison := range request.Compare {
		var modRevision int64
		if _, current, isFound := s.records.Get(string(comparison.Key)); isFound {
			modRevision = current.modRevision
		}
		if modRevision != comparison.GetModRevision() {
			response.Succeeded, operations = false, request.Failure
		}
	}
	previousEventCount := len(s.events)
	for _, operation := range operations {
		response.Responses = append(response.Responses, s.applyOperationLocked(operation, response.Header))
	}
	if newEvents := s.events[previousEventCount:]; len(newEvents) > 0 {
		s.revision++
		response.Header.Revision = s.revision
		s.watchers.publishRevision(newEvents)
	}
	return response, nil
}

func isTxnSupported(request *pb.TxnRequest) bool {
	isSupported := true
	for _, comparison := range request.Compare {
		isSupported = isSupported && comparison.Target == pb.Compare_MOD && comparison.Result == pb.Compare_EQUAL && len(comparison.RangeEnd) == 0
	}
	for _, operations := range [][]*pb.RequestOp{request.Success, request.Failure} {
		for _, operation := range operations {
			isSupported = isSupported && operation.GetRequestTxn() == nil && isRangeSupported(operation.GetRequestRange())
		}
	}
	return isSupported
}

func isRangeSupported(request *pb.RangeRequest) bool {
	return request.GetLimit() == 0 && request.GetRevision() == 0
}

func (s *store) applyOperationLocked(operation *pb.RequestOp, header *pb.ResponseHeader) *pb.ResponseOp {
	if request := operation.GetRequestPut(); request != nil {
		s.putLocked(request)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{Header: header}}}
	}
	if request := operation.GetRequestDeleteRange(); request != nil {
		response := &pb.DeleteRangeResponse{Header: header, Deleted: s.deleteLocked(newKeyRange(request.Key, request.RangeEnd))}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: response}}
	}
	request, response := operation.GetRequestRange(), &pb.RangeResponse{Header: header}
	keys := newKeyRange(request.GetKey(), request.GetRangeEnd())
	for _, current := range s.records.Ascend(btreemap.GE(keys.start), btreemap.LT(keys.end)) {
		if response.Count++; !request.GetCountOnly() {
			response.Kvs = append(response.Kvs, current.decodeKeyValue())
		}
	}
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: response}}
}

func (s *store) putLocked(request *pb.PutRequest) {
	key, revision := string(request.Key), s.revision+1
	current := &record{createRevision: revision, modRevision: revision, version: 1}
	_, previous, isFound := s.records.ReplaceOrInsert(key, current)
	if isFound {
		current.createRevision, current.version = previous.createRevision, previous.version+1
	}
	current.encoded = mustEncode(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{
		Key: request.Key, Value: request.Value, CreateRevision: current.createRevision, ModRevision: revision, Version: current.version, Lease: request.Lease,
	}}})
	s.events = append(s.events, &event{key: key, revision: revision, current: current, previous: previous})
}

func (s *store) deleteLocked(keys keyRange) (deletedCount int64) {
	firstIndex := len(s.events)
	for key, previous := range s.records.Ascend(btreemap.GE(keys.start), btreemap.LT(keys.end)) {
		s.events = append(s.events, &event{key: key, revision: s.revision + 1, previous: previous})
	}
	for _, deletion := range s.events[firstIndex:] {
		s.records.Delete(deletion.key)
	}
	return int64(len(s.events) - firstIndex)
}
