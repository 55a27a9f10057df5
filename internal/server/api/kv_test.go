package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/server/rpc"
	"levee.example/levee/internal/write/execute"
)

// startKVClient starts a member. The client's small window makes the server wait as soon as the client does.
func startKVClient(t *testing.T) (pb.KVClient, *grpc.ClientConn) {
	endpoint := strings.TrimPrefix(membertest.StartCluster(t, 1)[0].ClientURL, "http://")
	connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(rpc.MaxResponseBytes)))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return pb.NewKVClient(connection), connection
}

// checkKVCall makes one call with a request in text format. The expected outer header has only the revision.
func checkKVCall[Request any, Response interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}](t *testing.T, call func(context.Context, *Request, ...grpc.CallOption) (Response, error), requestText, expectedText string) {
	t.Helper()
	request := new(Request)
	require.NoError(t, prototext.Unmarshal([]byte(requestText), any(request).(proto.Message)))
	actual, err := call(t.Context(), request)
	require.NoError(t, err)
	header := actual.GetHeader()
	require.NotContains(t, []uint64{header.ClusterId, header.MemberId, header.RaftTerm}, uint64(0))
	header.ClusterId, header.MemberId, header.RaftTerm = 0, 0, 0
	expected := actual.ProtoReflect().New().Interface()
	require.NoError(t, prototext.Unmarshal([]byte(expectedText), expected))
	require.True(t, proto.Equal(expected, actual), "response is %v, expected %v", actual, expected)
}

func TestKVResponses(t *testing.T) {
	t.Parallel()
	client, _ := startKVClient(t)
	const (
		firstA  = `{key:"a" value:"1" create_revision:2 mod_revision:2 version:1}`
		secondA = `{key:"a" value:"2" create_revision:2 mod_revision:3 version:2}`
		firstB  = `{key:"b" value:"3" create_revision:4 mod_revision:4 version:1}`
		firstC  = `{key:"c" value:"4" create_revision:4 mod_revision:4 version:1}`
	)
	checkKVCall(t, client.Range, `key:"a"`, `header{revision:1}`)
	checkKVCall(t, client.Put, `key:"a" value:"1" prev_kv:true`, `header{revision:2}`)
	checkKVCall(t, client.Put, `key:"a" value:"2" prev_kv:true`, `header{revision:3} prev_kv`+firstA)
	checkKVCall(t, client.Range, `key:"a" revision:2`, `header{revision:3} count:1 kvs`+firstA)
	checkKVCall(t, client.Txn, `compare{key:"a" target:MOD mod_revision:2} failure{request_range{key:"a"}}`,
		`header{revision:3} responses{response_range{header{revision:3} count:1 kvs`+secondA+`}}`)
	checkKVCall(t, client.Txn, `
		success{request_range{key:"a" range_end:"z"}}
		success{request_put{key:"b" value:"3"}}
		success{request_txn{
			success{request_delete_range{key:"a" prev_kv:true}}
			success{request_range{key:"a" range_end:"z"}}}}
		success{request_put{key:"c" value:"4"}}
		success{request_range{key:"a" range_end:"z" limit:1 sort_order:DESCEND}}`, `
		header{revision:4} succeeded:true
		responses{response_range{header{revision:3} count:1 kvs`+secondA+`}}
		responses{response_put{header{revision:4}}}
		responses{response_txn{header{} succeeded:true
			responses{response_delete_range{header{revision:4} deleted:1 prev_kvs`+secondA+`}}
			responses{response_range{header{revision:4} count:1 kvs`+firstB+`}}}}
		responses{response_put{header{revision:4}}}
		responses{response_range{header{revision:4} count:2 more:true kvs`+firstC+`}}`)
	checkKVCall(t, client.DeleteRange, `key:"x" prev_kv:true`, `header{revision:4}`)
	checkKVCall(t, client.DeleteRange, `key:"a" range_end:"\0" prev_kv:true`, `header{revision:5} deleted:2 prev_kvs`+firstB+` prev_kvs`+firstC)
	checkKVCall(t, client.Compact, `revision:4 physical:true`, `header{revision:5}`)
	checkKVCall(t, client.Range, `key:"a" range_end:"z" revision:4 count_only:true serializable:true`, `header{revision:5} count:2`)

	getError := func(_ any, err error) error { return err }
	ctx, key := t.Context(), []byte("a")
	require.ErrorIs(t, getError(client.Range(ctx, &pb.RangeRequest{})), rpctypes.ErrGRPCEmptyKey)
	require.ErrorIs(t, getError(client.Put(ctx, &pb.PutRequest{})), rpctypes.ErrGRPCEmptyKey)
	require.ErrorIs(t, getError(client.DeleteRange(ctx, &pb.DeleteRangeRequest{})), rpctypes.ErrGRPCEmptyKey)
	require.ErrorIs(t, getError(client.Range(ctx, &pb.RangeRequest{Key: key, Revision: 3})), rpctypes.ErrGRPCCompacted)
	require.ErrorIs(t, getError(client.Range(ctx, &pb.RangeRequest{Key: key, Revision: 6})), rpctypes.ErrGRPCFutureRev)
	require.ErrorIs(t, getError(client.Compact(ctx, &pb.CompactionRequest{Revision: 4})), rpctypes.ErrGRPCCompacted)
	require.ErrorIs(t, getError(client.Put(ctx, &pb.PutRequest{Key: key, IgnoreValue: true})), rpctypes.ErrGRPCKeyNotFound)
	largePut := &pb.PutRequest{Key: key, Value: make([]byte, 1600<<10)}
	require.ErrorIs(t, getError(client.Put(ctx, largePut)), rpctypes.ErrGRPCRequestTooLarge)
	require.ErrorIs(t, getError(client.Txn(ctx, &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: largePut}}}})),
		rpctypes.ErrGRPCRequestTooLarge)
}

// putLargeRange stores 20 MiB under "key/", in values on both sides of the chunk size.
func putLargeRange(t *testing.T, client pb.KVClient) (pairs []*mvccpb.KeyValue) {
	for index := range 100 {
		pair := &mvccpb.KeyValue{Key: fmt.Appendf(nil, "key/%03d", index), Version: 1}
		pair.Value = bytes.Repeat(pair.Key, []int{1, 500, 3000, 10_000, 140_000}[index%5])
		response, err := client.Put(t.Context(), &pb.PutRequest{Key: pair.Key, Value: pair.Value})
		require.NoError(t, err)
		pair.CreateRevision, pair.ModRevision = response.Header.Revision, response.Header.Revision
		pairs = append(pairs, pair)
	}
	return pairs
}

func requireEqualPairs(t *testing.T, expected, actual []*mvccpb.KeyValue) {
	t.Helper()
	require.Equal(t, len(expected), len(actual))
	require.True(t, slices.EqualFunc(expected, actual, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) }))
}

func mergeRangeChunks(stream pb.KV_RangeStreamClient) (*pb.RangeResponse, error) {
	merged := &pb.RangeResponse{}
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return merged, nil
		} else if err != nil {
			return merged, err
		}
		proto.Merge(merged, chunk.RangeResponse)
	}
}

func TestLargeKVResponses(t *testing.T) {
	t.Parallel()
	client, _ := startKVClient(t)
	ctx := t.Context()
	expected := putLargeRange(t, client)
	request := &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0")}
	rangeOperation := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}

	unary, err := client.Range(ctx, request)
	require.NoError(t, err)
	requireEqualPairs(t, expected, unary.Kvs)
	stream, err := client.RangeStream(ctx, request)
	require.NoError(t, err)
	streamed, err := mergeRangeChunks(stream)
	require.NoError(t, err)
	require.True(t, proto.Equal(unary, streamed))

	_, err = client.Txn(ctx, &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{rangeOperation}, 128)})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.ErrorContains(t, err, "use RangeStream or a limit")

	txn, err := client.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{rangeOperation, {Request: &pb.RequestOp_RequestDeleteRange{
		RequestDeleteRange: &pb.DeleteRangeRequest{Key: request.Key, RangeEnd: request.RangeEnd, PrevKv: true},
	}}, rangeOperation}})
	require.NoError(t, err)
	requireEqualPairs(t, expected, txn.Responses[0].GetResponseRange().Kvs)
	requireEqualPairs(t, expected, txn.Responses[1].GetResponseDeleteRange().PrevKvs)
	require.Empty(t, txn.Responses[2].GetResponseRange().Kvs)
}

func TestCompactionEndsRunningRanges(t *testing.T) {
	t.Parallel()
	client, connection := startKVClient(t)
	ctx := t.Context()
	expected := putLargeRange(t, client)
	request := &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0")}
	stream, err := client.RangeStream(ctx, request)
	require.NoError(t, err)
	unary, err := connection.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, unary.SendMsg(request))
	for _, running := range []grpc.ClientStream{stream, unary} {
		// The server sends its headers with the first piece.
		_, err = running.Header()
		require.NoError(t, err)
	}

	put, err := client.Put(ctx, &pb.PutRequest{Key: []byte("other")})
	require.NoError(t, err)
	_, err = client.Compact(ctx, &pb.CompactionRequest{Revision: put.Header.Revision})
	require.NoError(t, err)

	require.ErrorIs(t, unary.RecvMsg(&pb.RangeResponse{}), rpctypes.ErrGRPCCompacted)
	partial, err := mergeRangeChunks(stream)
	require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)
	require.Less(t, len(partial.Kvs), len(expected))
	requireEqualPairs(t, expected[:len(partial.Kvs)], partial.Kvs)
}

// Keys of a megabyte would stay in the memory of the index, also after a restart.
func TestOversizedKeyIsRefused(t *testing.T) {
	t.Parallel()
	client, _ := startKVClient(t)
	largestKey := strings.Repeat("k", execute.DefaultMaxKeyBytes)
	oversizedPut := &pb.PutRequest{Key: []byte(largestKey + "k")}
	const expectedError = "rpc error: code = InvalidArgument desc = levee: key is too large: it has 8193 bytes, and --max-key-bytes is 8192"

	_, err := client.Put(t.Context(), oversizedPut)
	require.EqualError(t, err, expectedError)
	nested := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: oversizedPut}}}}
	_, err = client.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}}}})
	require.EqualError(t, err, expectedError)

	checkKVCall(t, client.Range, fmt.Sprintf("key:%q", oversizedPut.Key), `header{revision:1}`)
	checkKVCall(t, client.DeleteRange, fmt.Sprintf("key:%q", oversizedPut.Key), `header{revision:1}`)
	checkKVCall(t, client.Put, fmt.Sprintf("key:%q", largestKey), `header{revision:2}`)
}
