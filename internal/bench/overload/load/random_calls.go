package load

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// randomCall is an encoded request, which any number of clients send, and the check of its response.
type randomCall struct {
	method string
	// body holds one gRPC message, or any number for a method with a request stream.
	body        []byte
	description string
	// verifyResponse, if not nil, reads the messages. It returns a check that applies only if the status is OK.
	verifyResponse func(*messageReader) (verifyCompletion func() error, err error)
	// definedErrors are parts of the messages of the documented errors that are not retryable.
	definedErrors []string
	// isEndless calls are ended by the client. isInvalid calls must fail, with any error.
	isEndless, isInvalid, isWrite bool
}

func newRandomCall(method string, request proto.Message, definedErrors ...string) *randomCall {
	return &randomCall{method: method, body: encodeMessage(request), definedErrors: definedErrors}
}

// callGenerator draws one call. The calls of a group share a few sequences of
// options, so that thousands of clients need the same resource, for different keys.
type callGenerator struct {
	*dataSet
	options, keys generator
}

// callKinds lists a kind more than once to make it more frequent.
var callKinds = []func(callGenerator) *randomCall{
	callGenerator.drawList, callGenerator.drawList, callGenerator.drawList, callGenerator.drawList, callGenerator.drawTxn, callGenerator.drawTxn,
	callGenerator.drawWrite, callGenerator.drawWrite, callGenerator.drawWatch, callGenerator.drawWatch,
	callGenerator.drawLeaseCall, callGenerator.drawControlCall, callGenerator.drawInvalidCall,
}

// drawKeyRange returns one key, or an interval that may span tables.
func (g callGenerator) drawKeyRange() (key, rangeEnd []byte, rows []row) {
	rowCount, first := g.options.drawSize(len(g.rows)), 0
	if g.options.drawOneIn(5) {
		rowCount = 1
	}
	// Each table is as likely as any other, whatever its size.
	tableIndex := g.options.IntN(len(g.tables))
	for _, earlier := range g.tables[:tableIndex] {
		first += earlier.keyCount
	}
	first = min(first+g.keys.IntN(g.tables[tableIndex].keyCount), len(g.rows)-rowCount)
	if rows = g.rows[first : first+rowCount]; rowCount > 1 {
		rangeEnd = append(g.formatKey(rows[rowCount-1]), 0)
	}
	return g.formatKey(rows[0]), rangeEnd, rows
}

func (g callGenerator) drawLoadRevision() int64 {
	return g.startRevision + 1 + int64(g.keys.Float64()*float64(g.loadedRevision-g.startRevision))
}

// expectedRange is a request for rows of the data set, and its answer.
type expectedRange struct {
	request  *pb.RangeRequest
	rowCount int
	getRows  func() (rows []row, hasMore bool)
}

func (e expectedRange) String() string {
	options := proto.CloneOf(e.request)
	options.Key, options.RangeEnd = nil, nil
	return fmt.Sprintf("%d keys {%v}", e.rowCount, options)
}

func (g callGenerator) drawRange() expectedRange {
	key, rangeEnd, rows := g.drawKeyRange()
	request := &pb.RangeRequest{Key: key, RangeEnd: rangeEnd, Serializable: g.options.drawOneIn(3), KeysOnly: g.options.drawOneIn(5), CountOnly: g.options.drawOneIn(10)}
	if g.options.drawOneIn(2) {
		request.Limit = int64(g.options.drawSize(g.options.drawSize(2000)))
	}
	if g.options.drawOneIn(3) {
		request.SortTarget, request.SortOrder = pb.RangeRequest_SortTarget(g.options.IntN(5)), pb.RangeRequest_SortOrder(1+g.options.IntN(2))
	}
	if g.options.drawOneIn(4) {
		request.Revision = g.loadedRevision
	}
	if g.options.drawOneIn(5) {
		*[]*int64{&request.MinModRevision, &request.MaxModRevision, &request.MinCreateRevision, &request.MaxCreateRevision}[g.options.IntN(4)] = g.drawLoadRevision()
	}
	return expectedRange{request, len(rows), sync.OnceValues(func() ([]row, bool) { return g.selectRows(rows, request) })}
}

// newRangeVerifier returns a parser that compares each key with expected, and the check of the complete response.
func (d *dataSet) newRangeVerifier(expected expectedRange) (parser *listParser, verifyCompletion func() error) {
	var receivedCount int
	parser = &listParser{addKeyValue: func(keyValue *mvccpb.KeyValue) error {
		rows, _ := expected.getRows()
		if receivedCount++; receivedCount > len(rows) {
			return newWrongAnswer("received more than the expected %d keys", len(rows))
		}
		return d.verifyRow(keyValue, rows[receivedCount-1], expected.request.KeysOnly)
	}}
	return parser, func() error {
		if rows, hasMore := expected.getRows(); receivedCount != len(rows) || parser.hasMore != hasMore || parser.count != int64(expected.rowCount) {
			return newWrongAnswer("received %d keys, more=%t and count=%d, expected %d, %t and %d", receivedCount, parser.hasMore, parser.count, len(rows), hasMore, expected.rowCount)
		}
		return nil
	}
}

func (g callGenerator) drawListMethod() listMethod {
	return []listMethod{rangeMethod, rangeMethod, streamMethod}[g.options.IntN(3)]
}

func (g callGenerator) drawList() *randomCall {
	return g.newListCall(g.drawListMethod(), g.drawRange())
}

func (d *dataSet) newListCall(method listMethod, expected expectedRange) *randomCall {
	call := newRandomCall(method.name, expected.request, "response is too large")
	call.description = expected.String()
	call.verifyResponse = func(reader *messageReader) (func() error, error) {
		parser, verifyCompletion := d.newRangeVerifier(expected)
		return verifyCompletion, parser.parseMessages(reader, method)
	}
	return call
}

// drawTxn returns ranges at any depth of nesting, perhaps with compares and a write.
func (g callGenerator) drawTxn() *randomCall {
	const responsesField, rangeResponseField, txnResponseField = 3, 1, 4
	// The keys of a request take at most a third of the request limit, and a value another third.
	const maxDepth, maxPartBytes = 4, largeValueBytes / 3
	request, path := &pb.TxnRequest{}, []protowire.Number{responsesField, rangeResponseField}
	var ranges []expectedRange
	optionSeed, optionCount := g.options.Uint64(), g.options.drawSize(4)
	for rangeCount, sizeBytes := g.options.drawSize(maxTxnOperationCount-maxDepth-1), 0; len(ranges) < rangeCount && sizeBytes < maxPartBytes; {
		expected := callGenerator{g.dataSet, newGenerator(optionSeed, uint64(len(ranges)%optionCount)), g.keys}.drawRange()
		ranges, request.Success = append(ranges, expected), append(request.Success, newRangeOperation(expected.request))
		sizeBytes += proto.Size(expected.request)
	}
	hasCompare, hasWrite, depth := g.options.drawOneIn(3), g.options.drawOneIn(3), max(0, g.options.IntN(3*maxDepth)-2*maxDepth+1)
	if hasCompare {
		key, rangeEnd, _ := g.drawKeyRange()
		compare := &pb.Compare{Key: key, RangeEnd: rangeEnd, Result: pb.Compare_NOT_EQUAL, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}
		if g.options.drawOneIn(2) {
			compare.Target, compare.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: []byte("no key has this value")}
		}
		request.Compare = []*pb.Compare{compare}
	}
	if hasWrite {
		put := g.drawPut()
		put.Value = put.Value[:min(len(put.Value), maxPartBytes)]
		request.Success = append(request.Success, newPutOperation(put))
	}
	for range depth {
		request, path = &pb.TxnRequest{Success: []*pb.RequestOp{newTxnOperation(request)}}, append([]protowire.Number{responsesField, txnResponseField}, path...)
	}
	call := newRandomCall(pb.KV_Txn_FullMethodName, request, "response is too large", "read too many keys or values")
	call.isWrite, call.description = hasWrite, fmt.Sprintf("%d ranges such as %v (compare %t, write %t, depth %d)", len(ranges), ranges[0], hasCompare, hasWrite, depth)
	call.verifyResponse = func(reader *messageReader) (func() error, error) { return g.verifyTxn(reader, path, ranges) }
	return call
}

func (d *dataSet) verifyTxn(reader *messageReader, path []protowire.Number, ranges []expectedRange) (func() error, error) {
	var receivedCount int
	var incompleteErr error
	verifyAllRanges := func() error {
		if receivedCount != len(ranges) {
			return newWrongAnswer("received %d ranges, expected %d", receivedCount, len(ranges))
		}
		return incompleteErr
	}
	return verifyAllRanges, reader.readMessages(func(sizeBytes uint64) error {
		return reader.readPath(sizeBytes, path, func(sizeBytes uint64) error {
			if receivedCount++; receivedCount > len(ranges) {
				return verifyAllRanges()
			}
			parser, verifyCompletion := d.newRangeVerifier(ranges[receivedCount-1])
			if err := parser.parseRange(reader, sizeBytes); err != nil {
				return err
			}
			// A member that cannot finish a message pads it, and then sends an error.
			if err := verifyCompletion(); err != nil {
				incompleteErr = err
			}
			return nil
		})
	})
}

func (g callGenerator) drawPut() *pb.PutRequest {
	request := g.newPutRequest(g.mutable.getRow(g.keys.IntN(g.mutable.keyCount)))
	request.PrevKv = g.options.drawOneIn(3)
	return request
}

func (g callGenerator) drawWrite() (call *randomCall) {
	first := g.keys.IntN(g.mutable.keyCount)
	switch g.options.IntN(5) {
	case 0:
		end := min(first+g.options.drawSize(g.mutable.keyCount), g.mutable.keyCount)
		call = newRandomCall(pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{
			Key: g.formatKey(g.mutable.getRow(first)), RangeEnd: g.formatKey(g.mutable.getRow(end)), PrevKv: g.options.drawOneIn(2),
		})
	case 1, 2:
		request := &pb.TxnRequest{}
		for index := range g.options.drawSize(min(maxTxnOperationCount, g.mutable.keyCount, maxValueBytes/g.mutable.getRowSizeBytes())) {
			put := g.newPutRequest(g.mutable.getRow((first + index) % g.mutable.keyCount))
			put.PrevKv = g.options.drawOneIn(2)
			request.Success = append(request.Success, newPutOperation(put))
		}
		call = newRandomCall(pb.KV_Txn_FullMethodName, request)
		call.description = fmt.Sprintf("%d Puts", len(request.Success))
	default:
		call = newRandomCall(pb.KV_Put_FullMethodName, g.drawPut())
	}
	call.isWrite = true
	return call
}

func (g callGenerator) drawLeaseCall() *randomCall {
	switch g.options.IntN(5) {
	case 0:
		return newRandomCall(pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{TTL: int64(g.options.drawSize(10))}, "too many leases")
	case 1:
		return newRandomCall(pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: g.leaseID, Keys: true})
	case 2:
		return newRandomCall(pb.Lease_LeaseLeases_FullMethodName, &pb.LeaseLeasesRequest{})
	case 3:
		return newRandomCall(pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: -g.leaseID}, "lease not found")
	}
	call := newRandomCall(pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveRequest{ID: g.leaseID})
	call.body, call.isEndless = bytes.Repeat(call.body, g.options.drawSize(10_000)), true
	return call
}

func (g callGenerator) drawControlCall() *randomCall {
	methods := []string{
		pb.Maintenance_Status_FullMethodName, pb.Maintenance_Alarm_FullMethodName, pb.Maintenance_Hash_FullMethodName, pb.Maintenance_HashKV_FullMethodName,
		pb.Maintenance_Snapshot_FullMethodName, pb.Maintenance_Defragment_FullMethodName, pb.Cluster_MemberList_FullMethodName,
		healthpb.Health_Check_FullMethodName, healthpb.Health_Watch_FullMethodName,
	}
	// The empty message is a valid request for each of them.
	call := newRandomCall(methods[g.options.IntN(len(methods))], &pb.StatusRequest{})
	call.isEndless = call.method == healthpb.Health_Watch_FullMethodName
	return call
}

func (g callGenerator) drawInvalidCall() *randomCall {
	put := g.drawPut()
	call := newRandomCall(pb.KV_Put_FullMethodName, put)
	setRequest := func(description, method string, request proto.Message) {
		call.description, call.method, call.body = description, method, encodeMessage(request)
	}
	switch g.options.IntN(9) {
	case 0:
		setRequest("without a key", pb.KV_Range_FullMethodName, &pb.RangeRequest{})
	case 1:
		setRequest("at a future revision", pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: put.Key, RangeEnd: put.Value, Revision: 1 << 62})
	case 2:
		setRequest("above the request limit", call.method, &pb.PutRequest{Key: put.Key, Value: g.content[:largeValueBytes+1024+g.options.IntN(valueOffsetCount-1024)]})
	case 3:
		setRequest("above the key limit", call.method, &pb.PutRequest{Key: g.content[:8<<10+g.options.drawSize(maxValueBytes)]})
	case 4:
		setRequest("with an unknown lease", call.method, &pb.PutRequest{Key: put.Key, Value: put.Value, Lease: -g.leaseID})
		call.isWrite = true
	case 5:
		operations := slices.Repeat([]*pb.RequestOp{newPutOperation(&pb.PutRequest{Key: []byte(KeyRoot)})}, 1+g.options.drawSize(50_000))
		setRequest("with duplicate keys", pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: operations})
	case 6:
		call.method = "/etcdserverpb.KV/" + string(bytes.Repeat([]byte("X"), g.options.drawSize(4000)))
	case 7:
		call.description, call.body = "with a truncated message", call.body[:len(call.body)-1]
	default:
		// Protobuf has no wire type 7.
		call.description, call.body[messageHeaderBytes] = "with a malformed message", 1<<3|7
	}
	call.isInvalid = true
	return call
}
