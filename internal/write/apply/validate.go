package apply

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/storage/mvcc"
)

// ValidateRange performs etcd's static checks of a Range request.
func ValidateRange(request *pb.RangeRequest) error {
	if len(request.GetKey()) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	_, isOrderKnown := pb.RangeRequest_SortOrder_name[int32(request.SortOrder)]
	_, isTargetKnown := pb.RangeRequest_SortTarget_name[int32(request.SortTarget)]
	if !isOrderKnown || !isTargetKnown {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

// ValidatePut performs etcd's static checks of a Put request.
func ValidatePut(request *pb.PutRequest) error {
	switch {
	case len(request.GetKey()) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case request.IgnoreValue && len(request.Value) != 0:
		return rpctypes.ErrGRPCValueProvided
	case request.IgnoreLease && request.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

// ValidateDeleteRange performs etcd's static checks of a DeleteRange request.
func ValidateDeleteRange(request *pb.DeleteRangeRequest) error {
	if len(request.GetKey()) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	return nil
}

// ValidateTxn performs etcd's static checks of both branches of a Txn request.
// maxOperationCount limits each list; a nested Txn gets the limit of its parent
// minus the parent's longest list.
func ValidateTxn(request *pb.TxnRequest, maxOperationCount int) error {
	if err := validateTxnLists(request, maxOperationCount); err != nil {
		return err
	}
	for _, branch := range getBranches(request) {
		if len(branch) == 1 && branch[0].GetRequestTxn() == nil {
			continue // A single operation conflicts with nothing.
		}
		if err := new(writeSet).addBranch(branch); err != nil {
			return err
		}
	}
	return nil
}

func getBranches(request *pb.TxnRequest) [2][]*pb.RequestOp {
	return [2][]*pb.RequestOp{request.GetSuccess(), request.GetFailure()}
}

func validateTxnLists(request *pb.TxnRequest, maxOperationCount int) error {
	longestListLength := max(len(request.GetCompare()), len(request.GetSuccess()), len(request.GetFailure()))
	if longestListLength > maxOperationCount {
		return rpctypes.ErrGRPCTooManyOps
	}
	for _, compare := range request.GetCompare() {
		if len(compare.GetKey()) == 0 {
			return rpctypes.ErrGRPCEmptyKey
		}
	}
	for _, branch := range getBranches(request) {
		for _, operation := range branch {
			if err := validateOperation(operation, maxOperationCount-longestListLength); err != nil {
				return err
			}
		}
	}
	return nil
}

func validateOperation(operation *pb.RequestOp, maxOperationCount int) error {
	switch request := operation.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		return ValidateRange(request.RequestRange)
	case *pb.RequestOp_RequestPut:
		return ValidatePut(request.RequestPut)
	case *pb.RequestOp_RequestDeleteRange:
		return ValidateDeleteRange(request.RequestDeleteRange)
	case *pb.RequestOp_RequestTxn:
		return validateTxnLists(request.RequestTxn, maxOperationCount)
	default:
		return rpctypes.ErrGRPCKeyNotFound
	}
}

// writeSet collects the puts and deletes of a Txn for etcd's duplicate check.
//
// Within one branch, etcd compares a put only with the writes that it examined
// earlier. It examines the branch's own deletes first, then each nested Txn
// (both of its branches together, since they exclude each other), then each of
// the branch's own puts. A write's rank is its step in that order.
type writeSet struct {
	puts    []rankedWrite
	deletes []rankedWrite
}

// rankedWrite is a put of start, or a delete of [start, end). etcd takes an end
// of "\x00" literally in this check, so such a delete conflicts with nothing.
type rankedWrite struct {
	start, end []byte
	rank       int
}

// addBranch appends the writes of branch, and fails if they conflict with each
// other. It reorders only the elements that it appends.
func (s *writeSet) addBranch(branch []*pb.RequestOp) error {
	firstPutIndex, firstDeleteIndex := len(s.puts), len(s.deletes)
	nestedCount := 0
	for index, operation := range branch {
		switch request := operation.Request.(type) {
		case *pb.RequestOp_RequestPut:
			s.puts = append(s.puts, rankedWrite{start: request.RequestPut.Key, rank: len(branch) + 1 + index})
		case *pb.RequestOp_RequestDeleteRange:
			start, end := request.RequestDeleteRange.Key, request.RequestDeleteRange.RangeEnd
			if len(end) == 0 {
				end = mvcc.GetSuccessorKey(start)
			}
			s.deletes = append(s.deletes, rankedWrite{start: start, end: end})
		case *pb.RequestOp_RequestTxn:
			nestedCount++
			putCount, deleteCount := len(s.puts), len(s.deletes)
			for _, nestedBranch := range getBranches(request.RequestTxn) {
				if err := s.addBranch(nestedBranch); err != nil {
					return err
				}
			}
			setRanks(s.puts[putCount:], nestedCount)
			setRanks(s.deletes[deleteCount:], nestedCount)
		}
	}
	if hasConflict(s.puts[firstPutIndex:], s.deletes[firstDeleteIndex:], nestedCount+1) {
		return rpctypes.ErrGRPCDuplicateKey
	}
	return nil
}

func setRanks(writes []rankedWrite, rank int) {
	for index := range writes {
		writes[index].rank = rank
	}
}

// hasConflict reports whether the key of a put is also written at a lower rank.
// Every delete has a rank below deleteRankCount. It sorts both slices.
func hasConflict(puts, deletes []rankedWrite, deleteRankCount int) bool {
	compareStarts := func(left, right rankedWrite) int { return bytes.Compare(left.start, right.start) }
	slices.SortFunc(puts, compareStarts)
	slices.SortFunc(deletes, compareStarts)
	// For each rank, the highest end of the deletes that start at or before the current put.
	highestEnds := make([][]byte, deleteRankCount)
	for index, put := range puts {
		if index > 0 && puts[index-1].rank != put.rank && bytes.Equal(puts[index-1].start, put.start) {
			return true
		}
		for ; len(deletes) > 0 && bytes.Compare(deletes[0].start, put.start) <= 0; deletes = deletes[1:] {
			if next := deletes[0]; bytes.Compare(next.end, highestEnds[next.rank]) > 0 {
				highestEnds[next.rank] = next.end
			}
		}
		for _, end := range highestEnds[:min(put.rank, deleteRankCount)] {
			if bytes.Compare(put.start, end) < 0 {
				return true
			}
		}
	}
	return false
}
