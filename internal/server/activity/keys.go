package activity

import (
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// keyHead is the first bytes of a key. The unused ones are zero, so equal heads compare equal.
type keyHead struct {
	bytes     [63]byte
	sizeBytes uint8
}

func newKeyHead(key []byte) (head keyHead) {
	head.sizeBytes = uint8(copy(head.bytes[:], key))
	return head
}

func (h keyHead) String() string { return escapeText(string(h.bytes[:h.sizeBytes])) }

// escapeText returns printable ASCII, with Go's escape sequences for all other bytes.
func escapeText(text string) string {
	quoted := strconv.QuoteToASCII(text)
	return quoted[1 : len(quoted)-1]
}

// keyRange is the key and range_end of a request.
type keyRange struct{ start, end keyHead }

// getPrefix returns start through the slash that ends its segment number depth. With fewer segments it returns
// start through its last slash, or all of it if end has the same length, as in a request for a prefix.
func (r *keyRange) getPrefix(depth int) keyHead {
	key, prefixBytes := r.start.bytes[:r.start.sizeBytes], 0
	for index := 0; index < len(key) && depth > 0; index++ {
		if key[index] == '/' {
			if prefixBytes = index + 1; index > 0 {
				depth--
			}
		}
	}
	if depth > 0 && r.end.sizeBytes == r.start.sizeBytes {
		return r.start
	}
	return newKeyHead(key[:prefixBytes])
}

// findKeys returns the range of request. That of a Txn is its first compare's, or else its first operation's.
func findKeys(request proto.Message) (key, rangeEnd []byte) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return request.GetKey(), request.GetRangeEnd()
	case *pb.PutRequest:
		return request.GetKey(), nil
	case *pb.DeleteRangeRequest:
		return request.GetKey(), request.GetRangeEnd()
	case *pb.WatchRequest:
		return request.GetCreateRequest().GetKey(), request.GetCreateRequest().GetRangeEnd()
	case *pb.TxnRequest:
		if compares := request.GetCompare(); len(compares) > 0 {
			return compares[0].GetKey(), compares[0].GetRangeEnd()
		}
		if operations := request.GetSuccess(); len(operations) > 0 {
			first := operations[0]
			for _, candidate := range [...]proto.Message{first.GetRequestRange(), first.GetRequestPut(), first.GetRequestDeleteRange(), first.GetRequestTxn()} {
				if key, rangeEnd = findKeys(candidate); len(key) > 0 {
					break
				}
			}
		}
	}
	return key, rangeEnd
}
