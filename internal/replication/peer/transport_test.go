package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testTimeout = 30 * time.Second

// testPeer records what its transport reports.
type testPeer struct {
	*Transport
	id                      uint64
	address                 string
	messages                chan []byte
	incarnations            chan uint64
	connected, disconnected [laneCount]chan struct{}
	refusals                chan *Refusal
	testContext             context.Context
}

// blockedMessage makes HandleMessages wait until the test ends.
var blockedMessage = []byte("blocked")

func startPeer(t *testing.T, id uint64, configure func(*Options)) *testPeer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &testPeer{
		id: id, address: listener.Addr().String(), testContext: t.Context(),
		messages: make(chan []byte, 1<<12), incarnations: make(chan uint64, 100), refusals: make(chan *Refusal, 100),
	}
	for lane := range laneCount {
		p.connected[lane], p.disconnected[lane] = make(chan struct{}, 100), make(chan struct{}, 100)
	}
	options := Options{
		Listeners: []net.Listener{listener}, AdvertiseURLs: p.listURLs(), Incarnation: rand.Uint64() | 1,
		Timeout: testTimeout, RetryInterval: 10 * time.Millisecond, MaxMessageBytes: 1 << 20, MaxQueuedBytes: 1 << 30,
		Handler: p, Logger: slog.New(slog.DiscardHandler),
	}
	if configure != nil {
		configure(&options)
	}
	p.Transport = New(options)
	p.Serve()
	t.Cleanup(p.Close)
	return p
}

func sendIfPossible[T any](channel chan T, value T) {
	select {
	case channel <- value:
	default:
	}
}

func receive[T any](t *testing.T, channel chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatal("timeout while waiting for the transport")
	}
	return value
}

func (p *testPeer) listURLs() []string                       { return []string{"http://" + p.address} }
func (p *testPeer) GetCredentials() Credentials              { return Credentials{NodeID: p.id} }
func (p *testPeer) Describe() []byte                         { return []byte(p.address) }
func (p *testPeer) HandleRefusal(_ uint64, refusal *Refusal) { sendIfPossible(p.refusals, refusal) }
func (p *testPeer) SetIncarnation(_, incarnation uint64)     { sendIfPossible(p.incarnations, incarnation) }
func (p *testPeer) HandleConnected(_ uint64, lane Lane) {
	sendIfPossible(p.connected[lane], struct{}{})
}
func (p *testPeer) HandleDisconnected(_ uint64, lane Lane) {
	sendIfPossible(p.disconnected[lane], struct{}{})
}

func (*testPeer) HandleRoundTrip(uint64, time.Duration) {}

func (*testPeer) MayAdvertise(string) bool { return true }

const removedID = 13

func (p *testPeer) Authorize(peer Credentials, _ []string) *Refusal {
	if peer.NodeID == removedID {
		return &Refusal{Code: RefusalRemoved}
	}
	return nil
}

func (p *testPeer) HandleMessages(_ Credentials, _ uint64, messages [][]byte) error {
	for _, message := range messages {
		if bytes.Equal(message, blockedMessage) {
			<-p.testContext.Done()
		}
		sendIfPossible(p.messages, message)
	}
	return nil
}

func (p *testPeer) HandleStream(_ context.Context, _, _ uint64, stream net.Conn) {
	_, _ = io.Copy(stream, stream) // The dialer checks the echo.
}

func (p *testPeer) connect(t *testing.T, target *testPeer) {
	p.SetPeer(target.id, target.listURLs())
	for lane := range laneCount {
		receive(t, p.connected[lane])
	}
}

func (p *testPeer) send(id uint64, lane Lane, pieces ...Piece) bool {
	link := p.GetLink(id, lane)
	defer link.Flush()
	return link.Enqueue(pieces)
}

func TestConcurrentFlushesKeepTheOrder(t *testing.T) {
	sender, receiver := startPeer(t, 1, nil), startPeer(t, 2, nil)
	sender.connect(t, receiver)
	payload := make([]byte, 300<<10)
	_, err := rand.NewChaCha8([32]byte{}).Read(payload)
	require.NoError(t, err)
	getPayload := func(sequence int) []byte { return payload[:len(payload)>>(sequence%20)] }

	const messageCount = 1000
	link := sender.GetLink(2, LaneReplication)
	var group sync.WaitGroup
	header := make([]byte, 4)
	for sequence := range messageCount {
		binary.LittleEndian.PutUint32(header, uint32(sequence))
		require.True(t, link.Enqueue([]Piece{{Data: header}, {Data: getPayload(sequence), IsImmutable: true}, {Data: header}}))
		group.Go(link.Flush)
	}
	group.Wait()
	for sequence := range messageCount {
		binary.LittleEndian.PutUint32(header, uint32(sequence))
		require.True(t, bytes.Equal(bytes.Join([][]byte{header, getPayload(sequence), header}, nil), receive(t, receiver.messages)), sequence)
	}

	// The receiver was never told about the sender, and dials it back.
	receive(t, receiver.connected[LaneControl])
	require.True(t, receiver.send(1, LaneControl, Piece{Data: []byte("reply")}))
	require.Equal(t, "reply", string(receive(t, sender.messages)))
}

func TestBlockedLaneIsBoundedAndDelaysNoOtherLane(t *testing.T) {
	const limitBytes = 1 << 20
	sender, receiver := startPeer(t, 1, func(o *Options) { o.MaxQueuedBytes = limitBytes }), startPeer(t, 2, nil)
	sender.connect(t, receiver)
	require.True(t, sender.send(2, LaneReplication, Piece{Data: blockedMessage}))
	piece := Piece{Data: make([]byte, 64<<10), IsImmutable: true}
	for sentBytes := 0; sender.send(2, LaneReplication, piece); sentBytes += len(piece.Data) {
		require.Less(t, sentBytes, limitBytes+(128<<20), "more is queued than the limit and the kernel's buffers hold")
	}
	receive(t, sender.disconnected[LaneReplication])
	require.True(t, sender.send(2, LaneControl, Piece{Data: []byte("heartbeat")}))
	require.Equal(t, "heartbeat", string(receive(t, receiver.messages)))
}

// startHandshake dials target as a process of member 1, and stops before the confirmation.
func startHandshake(t *testing.T, target *testPeer, incarnation uint64) (net.Conn, confirmation) {
	connection, err := net.Dial("tcp", target.address)
	require.NoError(t, err)
	t.Cleanup(func() { closeConnection(connection) })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	require.NoError(t, writeHandshake(connection, hello{Purpose: purposeMessages, Credentials: Credentials{NodeID: 1}, Incarnation: incarnation, TargetID: target.id}))
	var answer welcome
	require.NoError(t, readHandshake(connection, &answer))
	return connection, confirmation{answer.Nonce}
}

func requireClosed(t *testing.T, connection net.Conn) {
	t.Helper()
	_, err := io.Copy(io.Discard, connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the connection is still open")
}

func TestNewIncarnationEndsTheUnconfirmedConnectionsOfTheOldOne(t *testing.T) {
	receiver := startPeer(t, 2, nil)
	wrong, echo := startHandshake(t, receiver, 300)
	require.NoError(t, writeHandshake(wrong, confirmation{echo.Nonce + 1}))
	requireClosed(t, wrong)
	unconfirmed, _ := startHandshake(t, receiver, 100)

	current, echo := startHandshake(t, receiver, 200)
	requireClosed(t, unconfirmed)
	require.Empty(t, receiver.incarnations, "an incarnation is reported before its round trip")
	require.NoError(t, writeHandshake(current, echo))
	require.EqualValues(t, 200, receive(t, receiver.incarnations))
}

func TestOnlyTheProcessAtThePeerURLDisplacesAConnectedOne(t *testing.T) {
	receiver := startPeer(t, 2, nil)
	established, echo := startHandshake(t, receiver, 100)
	require.NoError(t, writeHandshake(established, echo))
	require.EqualValues(t, 100, receive(t, receiver.incarnations))

	second := startPeer(t, 1, nil)
	second.SetPeer(2, receiver.listURLs())
	require.Equal(t, RefusalDuplicate, receive(t, second.refusals).Code)
	_, err := established.Write([]byte{1, 0, 0, 0, 'a'})
	require.NoError(t, err)
	require.Equal(t, "a", string(receive(t, receiver.messages)))
	require.Empty(t, receiver.incarnations)

	receiver.SetPeer(1, second.listURLs())
	requireClosed(t, established)
	require.Equal(t, second.options.Incarnation, receive(t, receiver.incarnations))
}

func TestOversizedFrameAndSilenceCloseTheConnection(t *testing.T) {
	oversized, echo := startHandshake(t, startPeer(t, 2, nil), 100)
	require.NoError(t, writeHandshake(oversized, echo))
	require.NoError(t, binary.Write(oversized, binary.LittleEndian, uint32(1<<20+1)))
	requireClosed(t, oversized)

	silent, echo := startHandshake(t, startPeer(t, 2, func(o *Options) { o.Timeout = time.Second }), 100)
	require.NoError(t, writeHandshake(silent, echo))
	requireClosed(t, silent)
}

func TestRefusalsQueriesAndStreams(t *testing.T) {
	member, removed, other := startPeer(t, 1, nil), startPeer(t, removedID, nil), startPeer(t, 3, nil)
	removed.SetPeer(1, member.listURLs())
	require.Equal(t, RefusalRemoved, receive(t, removed.refusals).Code)
	require.False(t, removed.send(1, LaneControl, Piece{Data: []byte("dropped")}))
	other.SetPeer(2, member.listURLs())
	require.Contains(t, receive(t, other.refusals).Reason, "dialed member 2 and reached member 1")

	description, err := removed.Query(t.Context(), member.listURLs())
	require.NoError(t, err)
	require.Equal(t, member.address, string(description))

	other.connect(t, member)
	stream, err := other.OpenStream(t.Context(), 1)
	require.NoError(t, err)
	_, err = stream.Write([]byte("echo"))
	require.NoError(t, err)
	echoed, err := io.ReadAll(io.LimitReader(stream, 4))
	require.NoError(t, err)
	require.Equal(t, "echo", string(echoed))
	require.NoError(t, stream.Close())

	require.ErrorIs(t, readHandshake(bytes.NewReader([]byte("GET / HTTP/1.1\r\n")), &hello{}), errNotLevee)
	require.ErrorContains(t, readHandshake(bytes.NewReader([]byte("LEVEE\x02\x00\x00\x00\x00")), &hello{}), "protocol version 2")
}

func FuzzReadConnection(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHandshake(&seed, hello{Purpose: purposeMessages, URLs: []string{"http://peer.invalid:1"}}))
	f.Add(append(seed.Bytes(), 2, 0, 0, 0, 'a', 'b', 8, 0, 0, 0x80, 1, 2, 3, 4, 5, 6, 7, 8))
	f.Fuzz(func(t *testing.T, data []byte) {
		const limitBytes = 1 << 10
		reader := bufio.NewReader(bytes.NewReader(data))
		if readHandshake(reader, &hello{}) != nil {
			return
		}
		for {
			isComplete := hasCompleteFrame(reader)
			payload, isEcho, err := readFrame(reader, limitBytes, 0)
			if err != nil {
				require.False(t, isComplete && errors.Is(err, io.ErrUnexpectedEOF), "a complete frame is truncated")
				return
			}
			require.LessOrEqual(t, len(payload), limitBytes)
			require.True(t, !isEcho || len(payload) == echoSizeBytes)
		}
	})
}

func TestSilentConnectionsGiveWayToMembers(t *testing.T) {
	receiver := startPeer(t, 2, func(options *Options) { options.Timeout = time.Hour })
	var silent []net.Conn
	for range defaultMaxHandshakeCount {
		connection, err := net.Dial("tcp", receiver.address)
		require.NoError(t, err)
		t.Cleanup(func() { closeConnection(connection) })
		require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		silent = append(silent, connection)
	}
	startHandshake(t, receiver, 1)
	requireClosed(t, silent[0])

	_ = writeHandshake(silent[1], hello{URLs: []string{string(bytes.Repeat([]byte{'a'}, maxHelloBytes))}}) // The receiver may close first.
	requireClosed(t, silent[1])
}
