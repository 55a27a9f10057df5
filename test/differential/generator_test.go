package differential

import (
	"bytes"
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// longTTLSeconds outlasts any run, so that no lease with keys expires.
const longTTLSeconds = 100_000

// generator draws requests from a small key space, so that they interact. A few
// percent of its fields are invalid or at a boundary.
type generator struct {
	random *rand.Rand
	// current, compacted and observed follow etcd's responses.
	current, compacted int64
	observed           []*mvccpb.KeyValue
	shortLeaseCount    int64
	// avoidsInvertedRanges is for Auth: whether etcd permits a range that ends below its key depends on the shape of a search tree.
	avoidsInvertedRanges bool
}

func pick[T any](g *generator, choices ...T) T { return choices[g.random.IntN(len(choices))] }

func (g *generator) drawChance(percent float64) bool { return g.random.Float64()*100 < percent }

func (g *generator) generateKey() []byte {
	if g.drawChance(0.5) {
		return nil
	}
	key := pick(g, "a", "a", "b", "c/", "\x00", "\xff") + pick(g, "", "", "1", "2", "\x00", "\x00\x01", "\xff", "/x")
	if g.drawChance(1) {
		key += string(bytes.Repeat([]byte("k"), 2000))
	}
	return []byte(key)
}

func (g *generator) generateRangeEnd(key []byte, singleKeyPercent float64) []byte {
	if g.drawChance(singleKeyPercent) {
		return nil
	}
	rangeEnd := pick(g, []byte{0}, g.generateKey(), g.generateKey(), append(bytes.Clone(key), 0), append(bytes.Clone(key), 0xff), key)
	if g.avoidsInvertedRanges && len(rangeEnd) > 0 && string(rangeEnd) != "\x00" && bytes.Compare(rangeEnd, key) < 0 {
		return key
	}
	return rangeEnd
}

func (g *generator) generateValue() []byte {
	switch roll := g.random.IntN(100); {
	case roll < 75:
		return []byte(pick(g, "", "\x00", "v", "v1", "v2", "w"))
	case roll < 90:
		return bytes.Repeat([]byte(pick(g, "compressible ", "value ")), pick(g, 9, 40, 500))
	default:
		value := make([]byte, pick(g, 127, 128, 3000, 3000, 70_000))
		for index := range value {
			value[index] = byte(g.random.Uint32())
		}
		return value
	}
}

func getLeaseIDs() []int64 { return []int64{1, 2, 3, -7, math.MaxInt64} }

func (g *generator) generateLeaseID() int64 {
	if g.drawChance(5) {
		return 0
	}
	return pick(g, getLeaseIDs()...)
}

func (g *generator) generateRevision() int64 {
	if g.drawChance(70) {
		return g.compacted + g.random.Int64N(g.current-g.compacted+1)
	}
	return pick(g, -2, -1, 0, 1, g.compacted-1, g.compacted, g.current, g.current+1, math.MaxInt64)
}

func (g *generator) generateOptionalRevision(percent float64) int64 {
	if g.drawChance(percent) {
		return g.generateRevision()
	}
	return 0
}

func (g *generator) generateRange() *pb.RangeRequest {
	key := g.generateKey()
	request := &pb.RangeRequest{
		Key:               key,
		RangeEnd:          g.generateRangeEnd(key, 30),
		Limit:             pick[int64](g, 0, 0, 0, 0, 1, 2, 5, 500, -1, math.MaxInt64),
		Revision:          g.generateOptionalRevision(25),
		Serializable:      g.drawChance(20),
		KeysOnly:          g.drawChance(15),
		CountOnly:         g.drawChance(8),
		MinModRevision:    g.generateOptionalRevision(6),
		MaxModRevision:    g.generateOptionalRevision(6),
		MinCreateRevision: g.generateOptionalRevision(6),
		MaxCreateRevision: g.generateOptionalRevision(6),
	}
	if g.drawChance(20) {
		request.Key, request.RangeEnd = []byte{0}, []byte{0}
	}
	if g.drawChance(30) {
		request.SortOrder, request.SortTarget = pb.RangeRequest_SortOrder(g.generateEnum(3)), pb.RangeRequest_SortTarget(g.generateEnum(5))
	}
	return request
}

func (g *generator) generateEnum(valueCount int32) int32 {
	if g.drawChance(2) {
		return pick(g, -1, valueCount)
	}
	return g.random.Int32N(valueCount)
}

func (g *generator) generatePut() *pb.PutRequest {
	request := &pb.PutRequest{Key: g.generateKey(), PrevKv: g.drawChance(40), IgnoreValue: g.drawChance(8), IgnoreLease: g.drawChance(8)}
	if !request.IgnoreValue || g.drawChance(5) {
		request.Value = g.generateValue()
	}
	if g.drawChance(25) && (!request.IgnoreLease || g.drawChance(20)) {
		request.Lease = g.generateLeaseID()
	}
	return request
}

func (g *generator) generateDeleteRange() *pb.DeleteRangeRequest {
	key := g.generateKey()
	return &pb.DeleteRangeRequest{Key: key, RangeEnd: g.generateRangeEnd(key, 70), PrevKv: g.drawChance(50)}
}

// generateCompare takes its operand from a recently read key, so that it often holds.
func (g *generator) generateCompare() *pb.Compare {
	known := &mvccpb.KeyValue{Key: g.generateKey()}
	if len(g.observed) != 0 && g.drawChance(70) {
		known = pick(g, g.observed...)
	}
	compare := &pb.Compare{
		Key:      known.Key,
		RangeEnd: g.generateRangeEnd(known.Key, 80),
		Target:   pb.Compare_CompareTarget(g.generateEnum(5)),
		Result:   pb.Compare_CompareResult(g.generateEnum(4)),
	}
	operandTarget := compare.Target
	if g.drawChance(5) {
		operandTarget = pb.Compare_CompareTarget(g.random.Int32N(6))
	}
	switch operandTarget {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: known.Version}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: known.CreateRevision}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: known.ModRevision}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: known.Value}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: known.Lease}
	}
	return compare
}

func (g *generator) generateTxn() *pb.TxnRequest {
	request := g.generateNestedTxn(0, g.drawChance(15))
	if g.drawChance(3) {
		operation := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), CountOnly: true}}}
		for operationCount := pick(g, 125, 128, 128, 129); len(request.Success) < operationCount; {
			request.Success = append(request.Success, operation)
		}
	}
	avoidEtcdPanic(request, false)
	return request
}

func (g *generator) generateNestedTxn(depth int, isReadOnly bool) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for range pick(g, 0, 1, 1, 1, 2, 3) {
		request.Compare = append(request.Compare, g.generateCompare())
	}
	for _, branch := range []*[]*pb.RequestOp{&request.Success, &request.Failure} {
		for range pick(g, 0, 1, 1, 2, 3, 5-depth) {
			*branch = append(*branch, g.generateOperation(depth, isReadOnly))
		}
	}
	return request
}

func (g *generator) generateOperation(depth int, isReadOnly bool) *pb.RequestOp {
	switch roll := g.random.IntN(400); {
	case roll == 0:
		return &pb.RequestOp{}
	case roll < 60 && depth < 3:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: g.generateNestedTxn(depth+1, isReadOnly)}}
	case roll < 170 || isReadOnly:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: g.generateRange()}}
	case roll < 330:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: g.generatePut()}}
	default:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.generateDeleteRange()}}
	}
}

// avoidEtcdPanic clears ignore_value and ignore_lease in each Put that can
// follow an unbounded DeleteRange, and reports whether request can contain one.
func avoidEtcdPanic(request *pb.TxnRequest, followsDelete bool) (hasDelete bool) {
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		isDeleted := followsDelete
		for _, operation := range branch {
			if put := operation.GetRequestPut(); put != nil && isDeleted {
				put.IgnoreValue, put.IgnoreLease = false, false
			}
			if nested := operation.GetRequestTxn(); nested != nil {
				isDeleted = avoidEtcdPanic(nested, isDeleted)
			}
			isDeleted = isDeleted || string(operation.GetRequestDeleteRange().GetRangeEnd()) == "\x00"
		}
		hasDelete = hasDelete || isDeleted
	}
	return hasDelete
}

// generateLeaseGrant gives a short TTL only to an ID that no other request uses.
func (g *generator) generateLeaseGrant() *pb.LeaseGrantRequest {
	if g.drawChance(10) {
		g.shortLeaseCount++
		return &pb.LeaseGrantRequest{ID: 1000 + g.shortLeaseCount, TTL: pick[int64](g, math.MinInt64, 0, 1, 2, 3)}
	}
	return &pb.LeaseGrantRequest{ID: g.generateLeaseID(), TTL: pick[int64](g, longTTLSeconds, longTTLSeconds, longTTLSeconds+1, 9_000_000_000, 9_000_000_001)}
}

func (g *generator) generateWatchCreate() *pb.WatchCreateRequest {
	key := g.generateKey()
	request := &pb.WatchCreateRequest{
		Key:           key,
		RangeEnd:      g.generateRangeEnd(key, 25),
		StartRevision: min(g.generateOptionalRevision(50), g.current+3),
		PrevKv:        g.drawChance(60),
		Fragment:      g.drawChance(20),
		WatchId:       pick[int64](g, 0, 0, 0, 0, 1, 3, 12),
	}
	if g.drawChance(20) {
		request.Key, request.RangeEnd = nil, []byte{0}
	}
	for g.drawChance(20) {
		request.Filters = append(request.Filters, pb.WatchCreateRequest_FilterType(g.generateEnum(2)))
	}
	return request
}
