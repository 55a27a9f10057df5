package api_test

import (
	"bytes"
	"fmt"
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
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/server/member/membertest"
)

func TestLargeStatusResponseDoesNotWaitForMemory(t *testing.T) {
	t.Parallel()
	const alarmCount, callCount = 1024, 500
	m := membertest.StartCluster(t, 1, "--memory-budget=128MiB")[0]
	maintenance := pb.NewMaintenanceClient(m.NewClient().ActiveConnection())
	var activations errgroup.Group
	activations.SetLimit(32)
	for id := range uint64(alarmCount) {
		activations.Go(func() error {
			for t.Context().Err() == nil {
				// A saturated machine causes timeouts.
				if _, err := maintenance.Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 1<<63 + id}); err == nil {
					break
				}
			}
			return t.Context().Err()
		})
	}
	require.NoError(t, activations.Wait())
	status, err := maintenance.Status(t.Context(), &pb.StatusRequest{})
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(status.Errors), alarmCount)

	// This client grants no window, so its responses fill its share of the pool.
	socket, err := net.Dial("tcp", strings.TrimPrefix(m.ClientURL, "http://"))
	require.NoError(t, err)
	defer func() { _ = socket.Close() }()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(socket, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(socket, socket)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	var block bytes.Buffer
	for field := range slices.Chunk([]string{":method", "POST", ":scheme", "http", ":authority", "test", ":path", pb.Maintenance_Status_FullMethodName, "content-type", "application/grpc"}, 2) {
		require.NoError(t, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	for index := range uint32(callCount) {
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
		require.NoError(t, framer.WriteData(2*index+1, true, make([]byte, 5)))
	}
	for {
		frame, err := framer.ReadFrame()
		require.NoError(t, err, "no response was refused")
		if headers, isHeaders := frame.(*http2.MetaHeadersFrame); isHeaders && strings.Contains(fmt.Sprint(headers.Fields), "pool control_messages") {
			return
		}
	}
}
