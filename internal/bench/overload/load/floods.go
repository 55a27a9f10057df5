package load

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"levee.example/levee/internal/base/wait"
)

const (
	// reconnectInterval is the mean wait of a client whose connection was closed.
	reconnectInterval = 2 * time.Second
	// unreadStreamBytes is nearly the window that a stream has before the server reads.
	unreadStreamBytes = 60 << 10
	maxFrameBytes     = 16 << 10
)

// repeatConnection connects, calls use, and connects again after it returns.
func (r *runner) repeatConnection(url string, use func(net.Conn)) {
	r.repeatConnectionUntil(r.active, url, reconnectInterval, use)
}

// repeatConnectionUntil leaves the last connection open until ctx ends. It waits about firstDelay before the first.
func (r *runner) repeatConnectionUntil(ctx context.Context, url string, firstDelay time.Duration, use func(net.Conn)) {
	dialer := &net.Dialer{Timeout: requestTimeout}
	if strings.HasPrefix(getAddress(url), "127.0.0.1:") {
		setLoopbackSource(dialer, rand.Int())
	}
	for delay := firstDelay; wait.SleepFor(r.active, rand.N(2*delay)) == nil; delay = reconnectInterval {
		connection, err := dialer.DialContext(r.active, "tcp", getAddress(url))
		if err != nil {
			r.backOff(r.active, err)
			continue
		}
		r.addCount("connections", 1)
		// A reset leaves no socket in TIME_WAIT, which would use up the local ports.
		_ = connection.(*net.TCPConn).SetLinger(0)
		closeConnection := func() { _ = connection.Close() }
		stop := context.AfterFunc(ctx, closeConnection)
		use(connection)
		stop()
		closeConnection()
	}
}

// startHTTP2 buffers the client's preface. With a window of zero, the server can send no message.
func startHTTP2(writer *bufio.Writer, streamWindowBytes uint32) *http2.Framer {
	// The buffered writer keeps its first error, and the connection's reader sees the cause.
	_, _ = writer.WriteString(http2.ClientPreface)
	framer := http2.NewFramer(writer, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes})
	return framer
}

func encodeCallHeaders(method string) []byte {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for field := range slices.Chunk([]string{":method", "POST", ":scheme", "http", ":authority", "member", ":path", method, "content-type", "application/grpc"}, 2) {
		// A sensitive field is not indexed, so every stream can send the same block.
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	return headers.Bytes()
}

func waitUntilClosed(connection net.Conn) {
	for buffer := make([]byte, 512); ; {
		if _, err := connection.Read(buffer); err != nil {
			return
		}
	}
}

// runConnections holds Count connections to one member: idle gRPC clients,
// clients that send nothing, scrapers that do not read, and connections to the peer port.
func (r *runner) runConnections() {
	r.markReady()
	runConcurrently(r.Count, func(index int) {
		url := r.getEndpoint(0)
		if index%16 == 0 {
			url = r.PeerURL
		}
		r.repeatConnection(url, func(connection net.Conn) {
			switch index % 16 {
			case 0, 1, 2:
			case 3:
				_, _ = io.WriteString(connection, strings.Repeat("GET /metrics HTTP/1.1\r\nHost: member\r\n\r\n", 100))
				_ = wait.SleepFor(r.active, requestTimeout)
				return
			default:
				writer := bufio.NewWriterSize(connection, 128)
				startHTTP2(writer, smallWindowBytes)
				_ = writer.Flush()
			}
			waitUntilClosed(connection)
		})
	})
}

// unfinishedStream is a call whose client sends body and reads no response.
type unfinishedStream struct {
	method         string
	body           []byte
	frameSizeBytes int
}

func (r *runner) getUnfinishedStreams() []unfinishedStream {
	fillWindow := func(message []byte) []byte { return bytes.Repeat(message, unreadStreamBytes/len(message)) }
	creates := fillWindow(encodeMessage(newCreateRequest(&pb.WatchCreateRequest{Key: []byte(KeyRoot)})))
	partialPut := encodeMessage(&pb.PutRequest{Key: []byte(KeyRoot), Value: make([]byte, largeValueBytes)})[:unreadStreamBytes]
	return []unfinishedStream{
		{pb.Watch_Watch_FullMethodName, nil, maxFrameBytes},
		{pb.Watch_Watch_FullMethodName, creates, maxFrameBytes},
		{pb.Watch_Watch_FullMethodName, creates[:1000], 1},
		{pb.Lease_LeaseKeepAlive_FullMethodName, fillWindow(encodeMessage(&pb.LeaseKeepAliveRequest{ID: 1})), 1025},
		{pb.KV_Put_FullMethodName, nil, maxFrameBytes},
		{pb.KV_Put_FullMethodName, partialPut, 1025},
		{pb.KV_Range_FullMethodName, nil, maxFrameBytes},
		{pb.KV_Range_FullMethodName, fillWindow(encodeMessage(r.newRangeRequest(r.getObjectPrefix(0)))), maxFrameBytes},
	}
}

// runStreams opens Count streams to one member, and never completes them. Most
// connections have few streams, so that no limit per connection suffices.
func (r *runner) runStreams() {
	const streamsPerConnection = 16
	kinds := r.getUnfinishedStreams()
	r.markReady()
	runConcurrently(max(len(kinds), r.Count/streamsPerConnection/2), func(index int) {
		kind, streamCount := kinds[index%len(kinds)], streamsPerConnection
		if index < len(kinds) {
			streamCount = max(streamCount, r.Count/2/len(kinds))
		}
		headers := encodeCallHeaders(kind.method)
		r.repeatConnection(r.getEndpoint(0), func(connection net.Conn) {
			_ = connection.SetDeadline(time.Now().Add(2 * requestTimeout))
			runConcurrently(2, func(direction int) {
				if direction == 0 {
					waitUntilClosed(connection)
					return
				}
				writer := bufio.NewWriter(connection)
				framer := startHTTP2(writer, 0)
				for streamIndex := range streamCount {
					streamID := uint32(2*streamIndex + 1)
					_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: headers, EndHeaders: true})
					for frame := range slices.Chunk(kind.body, kind.frameSizeBytes) {
						_ = framer.WriteData(streamID, false, frame)
					}
					if writer.Flush() != nil {
						return
					}
					r.addCount("streams", 1)
				}
			})
		})
	})
}

// runWatchCreations creates TotalCount watches on Count streams to one member.
func (r *runner) runWatchCreations() {
	r.markReady()
	runConcurrently(r.Count, func(int) {
		client := pb.NewWatchClient(r.dial(r.getEndpoint(0), 0))
		r.repeatRequest(func() error {
			stream, err := client.Watch(r.active)
			if err != nil {
				return err
			}
			go func() {
				for range r.TotalCount / r.Count {
					if stream.Send(newCreateRequest(&pb.WatchCreateRequest{Key: fmt.Appendf(nil, "%swatched/%016x", KeyRoot, rand.Uint64())})) != nil {
						return
					}
				}
			}()
			for {
				response, err := stream.Recv()
				switch {
				case err != nil:
					return err
				case response.Canceled:
					r.addCount(RefusedCounter, 1)
				default:
					r.addCount("created", 1)
				}
			}
		})
	})
}

// runLeases requests TotalCount leases, Count at a time, and does not renew them.
func (r *runner) runLeases() {
	const ttlSeconds = 30
	connections := r.dialMembers(len(r.Config.Endpoints))
	var requestCount atomic.Int64
	r.markReady()
	runConcurrently(r.Count, func(index int) {
		client := pb.NewLeaseClient(connections[index%len(connections)])
		for requestCount.Add(1) <= int64(r.TotalCount) && r.active.Err() == nil {
			if _, err := client.LeaseGrant(r.active, &pb.LeaseGrantRequest{TTL: ttlSeconds}); err == nil {
				r.addCount("granted", 1)
			} else if !errors.Is(r.active.Err(), context.Canceled) {
				r.addCount(RefusedCounter, 1)
				r.problems.AddError(string(r.Kind), err)
			}
		}
	})
}
