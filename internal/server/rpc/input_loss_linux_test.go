package rpc

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
)

const ignoredFrameType = http2.FrameType(0xf0)

// dropDataSegments makes the socket accept only acknowledgements, so its client seems to have a long retransmission timeout.
func dropDataSegments(t *testing.T, c *connection) {
	const maxTCPHeaderBytes = 60
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: maxTCPHeaderBytes, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: maxTCPHeaderBytes},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	require.NoError(t, c.rawSocket.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	}))
}

func waitForInputSample(t *testing.T, c *connection, condition func(inputSample) bool) {
	waitUntil(t, func() (isMet bool) {
		_ = c.rawSocket.Control(func(descriptor uintptr) {
			sample, err := queryInputSample(int(descriptor))
			isMet = err == nil && condition(sample)
		})
		return isMet
	})
}

func getTCPInfo(t *testing.T, socket net.Conn) (info *unix.TCPInfo) {
	rawSocket, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawSocket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}))
	require.NoError(t, err)
	return info
}

// stopAndWaitSocket keeps at most one small write unacknowledged. With two, Linux sends a tail loss
// probe before the receiver's delayed acknowledgement, and the receiver counts that duplicate as a drop.
type stopAndWaitSocket struct {
	*net.TCPConn
	t *testing.T
}

func (s stopAndWaitSocket) Write(data []byte) (int, error) {
	waitUntil(s.t, func() bool { return getTCPInfo(s.t, s).Unacked == 0 })
	return s.TCPConn.Write(data)
}

func TestSilenceAfterABacklogIsAStallOnlyWithoutDroppedInput(t *testing.T) {
	for name, dropsInput := range map[string]bool{"dropped input": true, "silent client": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isStallReported atomic.Bool
			connections := make(chan *connection, 1)
			server := startServer(t, func(stream *Stream) error {
				if stream.id > 1 {
					return waitForEnd(stream)
				}
				connections <- stream.connection
				// The request is the end of the backlog.
				err := echoMessage(stream)
				stream.OnStall(retransmissionWaitTimeout/3, func() { isStallReported.Store(true) })
				for err == nil {
					err = writeValue(stream, make([]byte, defaultWindowBytes), 1, nil)
				}
				return err
			})
			socket := stopAndWaitSocket{server.dialTCP(t).(*net.TCPConn), t}
			go func() { _, _ = io.Copy(io.Discard, socket) }()
			client := newUnreadClient(t, socket)
			streamID := client.openStream()
			serverConnection := <-connections
			waitUntil(t, serverConnection.isWaitingForInput)
			// The backlog is one segment.
			var backlog bytes.Buffer
			framer := http2.NewFramer(&backlog, nil)
			require.NoError(t, framer.WriteWindowUpdate(0, 1))
			require.NoError(t, framer.WriteRawFrame(ignoredFrameType, 0, 0, make([]byte, minBacklogBytes)))
			require.NoError(t, framer.WriteData(streamID, false, make([]byte, messageHeaderBytes)))

			var retransmissionCount uint32
			// The mutex stops the sweeper, and the reader at its next call.
			func() {
				serverConnection.mutex.Lock()
				defer serverConnection.mutex.Unlock()
				client.openStream()
				waitUntil(t, func() bool { return !serverConnection.isWaitingForInput() })
				_, err := backlog.WriteTo(socket)
				require.NoError(t, err)
				waitForInputSample(t, serverConnection, func(sample inputSample) bool { return sample.idleDuration > minBacklogAge+sweepInterval })
				retransmissionCount = getTCPInfo(t, socket).Total_retrans
				if dropsInput {
					dropDataSegments(t, serverConnection)
					require.NoError(t, client.WriteRawFrame(ignoredFrameType, 0, 0, make([]byte, 100)))
					waitForInputSample(t, serverConnection, func(sample inputSample) bool { return sample.dropCount > 2 })
				}
			}()

			waitUntil(t, func() bool { return isStallReported.Load() || len(server.server.getConnections()) == 0 })
			require.Equal(t, !dropsInput, isStallReported.Load(), "the client retransmitted %d segments before the filter", retransmissionCount)
		})
	}
}

func TestOnlyADropAfterAnOldBacklogIsALoss(t *testing.T) {
	var loss inputLoss
	require.False(t, loss.addSample(inputSample{idleDuration: time.Minute}, 0), "nothing was dropped")
	require.False(t, loss.addSample(inputSample{dropCount: 1}, 0), "data has followed the drop")
	require.False(t, loss.addSample(inputSample{idleDuration: time.Minute, dropCount: 1}, 0), "the drop precedes the backlog")
	afterPause := inputSample{idleDuration: time.Minute, dropCount: 2}
	require.False(t, loss.addSample(afterPause, time.Minute), "the last read precedes the pause")
	require.True(t, loss.addSample(afterPause, 0), "a sweep before the read must not hide the drop")
}
