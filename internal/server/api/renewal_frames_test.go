package api_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
)

func TestRenewalsOfOneLeaseHaveSeparateDataFrames(t *testing.T) {
	t.Parallel()
	const requestCount = 50
	m := membertest.StartCluster(t, 1)[0]
	granted, err := m.NewClient().Grant(newWatchContext(t), 3600)
	require.NoError(t, err)
	message, err := proto.Marshal(&pb.LeaseKeepAliveRequest{ID: int64(granted.ID)})
	require.NoError(t, err)
	request := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)

	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields := []string{":method", "POST", ":scheme", "http", ":authority", "test", ":path", pb.Lease_LeaseKeepAlive_FullMethodName, "content-type", "application/grpc"}
	for field := range slices.Chunk(fields, 2) {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	socket, err := net.Dial("tcp", strings.TrimPrefix(m.ClientURL, "http://"))
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.Close()) }()
	require.NoError(t, socket.SetDeadline(time.Now().Add(watchTestTimeout)))
	_, err = io.WriteString(socket, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(socket, socket)
	require.NoError(t, framer.WriteSettings())
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	require.NoError(t, framer.WriteData(1, false, bytes.Repeat(request, requestCount)))

	for responseCount := 0; responseCount < requestCount; {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		if data, isData := frame.(*http2.DataFrame); isData {
			require.Len(t, data.Data()[5:], int(binary.BigEndian.Uint32(data.Data()[1:])))
			responseCount++
		}
	}
}
