package api

import (
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/read/scan"
	"levee.example/levee/internal/storage/mvcc"
)

// listInfoKey is the metadata that lets a client continue a RangeStream on another member. See docs/internals/client.md.
const listInfoKey = "levee-list-info"

// infoOnlyKey is the metadata with which a RangeStream requests only its header. It precedes a resumed watch, and costs no more than that.
const infoOnlyKey = "levee-info-only"

func requestsOnlyInfo(fullName string, caller Caller) bool {
	return fullName == pb.KV_RangeStream_FullMethodName && len(caller.GetMetadata(infoOnlyKey)) > 0
}

// getListHeaderFunction returns a function that also puts the header into the response's metadata, if the
// client requested that. A list that chooses its revision again before its first byte adds a second value.
func (s *Server) getListHeaderFunction(stream Stream) scan.HeaderFunction {
	if len(stream.GetMetadata(listInfoKey)) == 0 {
		return s.newHeader
	}
	historyID := s.Node.GetHistoryID()
	return func(revision mvcc.Revision) *pb.ResponseHeader {
		header := s.newHeader(revision)
		stream.AddResponseMetadata(listInfoKey, fmt.Sprintf("cluster_id=%d revision=%d other_lists=%d history_id=%d",
			header.ClusterId, header.Revision, s.rangeStreamCount.Load()-1, historyID))
		return header
	}
}
