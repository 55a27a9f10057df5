package apply

import (
	"bytes"
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

// maxItemOverheadBytes bounds the encoded size of a compare, an operation or a
// command header, without its keys and value.
const maxItemOverheadBytes = 32

// TxnSummary describes all branches of a Txn request.
type TxnSummary struct {
	HasPut, HasDelete  bool
	LargestPutKeyBytes int
	UnboundedReads     []UnboundedRead
	DeletedRanges      []mvcc.KeyRange
	// PutIndexBytes bounds the index rows of the Puts, and those of their later deletion.
	PutIndexBytes int64
	// OperationCount is the number of compares, Puts and DeleteRanges.
	OperationCount int
	// maxEncodedSizeBytes is an upper bound for the size of the command.
	maxEncodedSizeBytes int
	role                TxnRole
}

// SummarizeTxn examines every branch of request.
func SummarizeTxn(request *pb.TxnRequest) TxnSummary {
	summary := TxnSummary{maxEncodedSizeBytes: maxItemOverheadBytes}
	summary.addTxn(request)
	return summary
}

func (s *TxnSummary) addTxn(request *pb.TxnRequest) {
	s.OperationCount += len(request.GetCompare())
	for _, compare := range request.GetCompare() {
		s.maxEncodedSizeBytes += maxItemOverheadBytes + len(compare.Key) + len(compare.RangeEnd) + len(compare.GetValue())
		// An equality test reads a value only if it has the size of the operand.
		readsValues := compare.Target == pb.Compare_VALUE
		if len(compare.RangeEnd) != 0 || readsValues && !isEqualityTest(compare.Result) {
			s.UnboundedReads = append(s.UnboundedReads, UnboundedRead{keyRange: mvcc.NewKeyRange(compare.Key, compare.RangeEnd), readsValues: readsValues})
		}
	}
	for _, branch := range getBranches(request) {
		for _, operation := range branch {
			s.maxEncodedSizeBytes += maxItemOverheadBytes
			switch typed := operation.Request.(type) {
			case *pb.RequestOp_RequestPut:
				s.OperationCount++
				s.HasPut, s.LargestPutKeyBytes = true, max(s.LargestPutKeyBytes, len(typed.RequestPut.Key))
				s.PutIndexBytes += 2 * mvcc.GetDeletionSizeBytes(typed.RequestPut.Key, mvcc.LeaseID(typed.RequestPut.Lease))
				s.maxEncodedSizeBytes += len(typed.RequestPut.Key) + mvcc.GetMaxEncodedValueSizeBytes(len(typed.RequestPut.Value))
			case *pb.RequestOp_RequestDeleteRange:
				s.OperationCount++
				s.HasDelete = true
				s.maxEncodedSizeBytes += len(typed.RequestDeleteRange.Key) + len(typed.RequestDeleteRange.RangeEnd)
				deleted := mvcc.NewKeyRange(typed.RequestDeleteRange.Key, typed.RequestDeleteRange.RangeEnd)
				s.DeletedRanges = append(s.DeletedRanges, deleted)
				if len(typed.RequestDeleteRange.RangeEnd) != 0 {
					s.UnboundedReads = append(s.UnboundedReads, UnboundedRead{keyRange: deleted})
				}
			case *pb.RequestOp_RequestTxn:
				s.addTxn(typed.RequestTxn)
			}
		}
	}
}

// EncodeTxnCommand returns the command for request, which has passed ValidateTxn.
// It compresses each Put's value; no other member does so again.
func EncodeTxnCommand(request *pb.TxnRequest, summary TxnSummary) []byte {
	buffer := beginCommand(make([]byte, 0, summary.maxEncodedSizeBytes), commandTxn)
	return appendTxn(append(buffer, getFlag(summary.HasPut, flagHasPut)|byte(summary.role)), request)
}

func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendTxn(buffer []byte, request *pb.TxnRequest) []byte {
	// A compare-and-swap names one key in its compare and in its write.
	var impliedKey []byte
	if compares := request.GetCompare(); len(compares) != 0 {
		impliedKey = compares[0].Key
	}
	buffer = appendBytes(buffer, impliedKey)
	buffer, contentOffset := beginSection(buffer)
	for _, compare := range request.GetCompare() {
		buffer = appendCompare(buffer, compare, impliedKey)
	}
	endSection(buffer, contentOffset)
	for _, branch := range getBranches(request) {
		buffer, contentOffset = beginSection(buffer)
		for _, operation := range branch {
			buffer = appendOperation(buffer, operation, impliedKey)
		}
		endSection(buffer, contentOffset)
	}
	return buffer
}

func appendKey(buffer, key, impliedKey []byte) []byte {
	if bytes.Equal(key, impliedKey) {
		key = nil
	}
	return appendBytes(buffer, key)
}

// appendCompare writes only the operand that belongs to the compare's target.
// As in etcd, an operand of another type counts as zero.
func appendCompare(buffer []byte, compare *pb.Compare, impliedKey []byte) []byte {
	buffer = appendSigned(appendSigned(buffer, int64(compare.Target)), int64(compare.Result))
	buffer = appendBytes(appendKey(buffer, compare.Key, impliedKey), compare.RangeEnd)
	var number int64
	switch compare.Target {
	case pb.Compare_VALUE:
		return appendBytes(buffer, compare.GetValue())
	case pb.Compare_VERSION:
		number = compare.GetVersion()
	case pb.Compare_CREATE:
		number = compare.GetCreateRevision()
	case pb.Compare_MOD:
		number = compare.GetModRevision()
	case pb.Compare_LEASE:
		number = compare.GetLease()
	}
	return appendSigned(buffer, number)
}

func appendOperation(buffer []byte, operation *pb.RequestOp, impliedKey []byte) []byte {
	switch typed := operation.Request.(type) {
	case *pb.RequestOp_RequestPut:
		return appendPut(buffer, typed.RequestPut, impliedKey)
	case *pb.RequestOp_RequestDeleteRange:
		request := typed.RequestDeleteRange
		buffer = append(buffer, byte(operationDeleteRange)|getFlag(request.PrevKv, flagPreviousKeyValue))
		return appendBytes(appendKey(buffer, request.Key, impliedKey), request.RangeEnd)
	case *pb.RequestOp_RequestTxn:
		return appendTxn(append(buffer, byte(operationTxn)), typed.RequestTxn)
	default:
		// Only the revision of a Range can affect the outcome. The member that
		// reads the keys still has the request.
		return appendSigned(append(buffer, byte(operationRange)), operation.GetRequestRange().GetRevision())
	}
}

func appendPut(buffer []byte, request *pb.PutRequest, impliedKey []byte) []byte {
	buffer = append(buffer, byte(operationPut)|getFlag(request.PrevKv, flagPreviousKeyValue)|
		getFlag(request.IgnoreValue, flagIgnoreValue)|getFlag(request.IgnoreLease, flagIgnoreLease))
	buffer = appendSigned(appendKey(buffer, request.Key, impliedKey), request.Lease)
	if request.IgnoreValue {
		return buffer
	}
	buffer, contentOffset := beginSection(binary.AppendUvarint(buffer, uint64(len(request.Value))))
	buffer = mvcc.EncodeValue(buffer, request.Value)
	endSection(buffer, contentOffset)
	return buffer
}
