package api_test

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/server/member/membertest"
)

// recordingSocket keeps a copy of its output, and delivers no input while inputMutex is held.
type recordingSocket struct {
	net.Conn
	inputMutex, outputMutex sync.Mutex
	output                  []byte
}

func (s *recordingSocket) Read(destination []byte) (int, error) {
	count, err := s.Conn.Read(destination)
	s.inputMutex.Lock()
	defer s.inputMutex.Unlock()
	return count, err
}

func (s *recordingSocket) Write(data []byte) (int, error) {
	s.outputMutex.Lock()
	s.output = append(s.output, data...)
	s.outputMutex.Unlock()
	return s.Conn.Write(data)
}

// If later Puts overtake all renewals but one, steady writers limit the connection to a few renewals per second.
func TestLaterPutsDoNotOvertakeRenewalsBehindABacklog(t *testing.T) {
	t.Parallel()
	// The backlog exceeds a connection window of 4 MiB.
	const backlogPutCount, valueBytes, renewalCount = 400, 12_000, 100
	const firstID, secondID = 0x1122334455667788, 0x2233445566778899
	m := membertest.StartCluster(t, 1)[0]
	ctx, address := newWatchContext(t), strings.TrimPrefix(m.ClientURL, "http://")
	tcpSocket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	socket := &recordingSocket{Conn: tcpSocket}
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket, nil }))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	leases := pb.NewLeaseClient(connection)
	renewals, err := leases.LeaseKeepAlive(ctx)
	require.NoError(t, err)
	requireRenewal := func() {
		response, err := renewals.Recv()
		require.NoError(t, err)
		require.Positive(t, response.TTL)
	}
	for _, id := range []int64{firstID, secondID} {
		_, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: 3600})
		require.NoError(t, err)
		require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: id}))
		requireRenewal()
	}

	submitPut := func(key []byte) {
		call, err := connection.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Put_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, call.SendMsg(&pb.PutRequest{Key: key, Value: make([]byte, valueBytes)}))
	}
	renewal, backlogKey, laterKey := &pb.LeaseKeepAliveRequest{ID: secondID}, []byte("backlog key"), []byte("later key")
	func() {
		// The client gets no WINDOW_UPDATE frame, as if the member had yet to read the backlog.
		socket.inputMutex.Lock()
		defer socket.inputMutex.Unlock()
		for range backlogPutCount {
			submitPut(backlogKey)
		}
		for range renewalCount {
			require.NoError(t, renewals.Send(renewal))
		}
		submitPut(laterKey)
	}()
	for range renewalCount {
		requireRenewal()
	}

	encodedRenewal, err := proto.Marshal(renewal)
	require.NoError(t, err)
	socket.outputMutex.Lock()
	defer socket.outputMutex.Unlock()
	_, output, _ := bytes.Cut(socket.output, backlogKey)
	output, _, _ = bytes.Cut(output, laterKey)
	require.Equal(t, renewalCount, bytes.Count(output, encodedRenewal), "renewals that were sent before the later Put")
}
