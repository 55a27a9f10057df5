package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestOnlyATxnThatShowsAPutIsRefusedUnread(t *testing.T) {
	compares := []*pb.Compare{{Target: pb.Compare_CREATE, Key: []byte("lock")}}
	put := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 100)}}}}
	deletion := []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("lock")}}}}
	read := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("key")}}}}
	for request, hasPut := range map[*pb.TxnRequest]bool{
		{Compare: compares, Success: put, Failure: read}: true,
		{Compare: compares, Success: read, Failure: put}: true,
		{Compare: compares, Success: deletion}:           false,
		{Success: read}:                                  false,
	} {
		encoded, err := proto.Marshal(request)
		require.NoError(t, err)
		for sizeBytes := range len(encoded) + 1 {
			if isRefusable := startsTxnWithPut(encoded[:sizeBytes]); !hasPut || sizeBytes > len(encoded)-100 {
				require.Equal(t, hasPut, isRefusable, "%d bytes of %v", sizeBytes, request)
			}
		}
	}
}
