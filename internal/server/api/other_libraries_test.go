package api_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
)

// Some gRPC libraries return a complete unary response without reading the status after it.
func TestUnaryRangeOfAnotherLibraryOutlastsACompaction(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1)[0]
	ctx, client := newWatchContext(t), m.NewClient()
	putWatchedKeys(t, client, 40, 100_000)
	message, err := proto.Marshal(&pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0")})
	require.NoError(t, err)
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, m.ClientURL+pb.KV_Range_FullMethodName, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/grpc")
	// The small window keeps most of the response on the member.
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer func() { require.NoError(t, response.Body.Close()) }()

	_, err = client.Compact(ctx, putWatchedKeys(t, client, 40, 1))
	require.NoError(t, err)
	received, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	var result pb.RangeResponse
	require.NoError(t, proto.Unmarshal(received[5:], &result))
	require.Len(t, result.Kvs, 40)
	require.Equal(t, "0", response.Trailer.Get("Grpc-Status"))
}
