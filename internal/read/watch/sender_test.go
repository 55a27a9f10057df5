package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/read/watch/history"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

var (
	stateNames = [...]string{"commands", "events", "progress", "measuring", "writing", "spilling", "flushing"}
	waitNames  = [...]string{"none", "idle", "client", "memory", "load", "disk"}
)

// senderScript runs one stream's sender step by step. No worker runs it.
type senderScript struct {
	*fixture
	client *testStream
	stream *Stream
	// message holds the pieces that were read of an incomplete message.
	message    []byte
	heldMemory *budget.Reservation
	output     strings.Builder
}

// TestSenderScripts runs the files of testdata. `go test -run TestSenderScripts -rewrite` updates their results.
func TestSenderScripts(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		f := newFixture(t, Options{BatchSizeBytes: 32 << 10, FragmentSizeBytes: 64 << 10, MonitorInterval: time.Hour})
		f.hub.liveSenders.maxWorkerCount, f.hub.catchUpSenders.maxWorkerCount = 0, 0
		script := &senderScript{fixture: f, client: newTestStream(t, f.hub)}
		script.client.requests = make(chan *pb.WatchRequest, 1)
		var err error
		script.stream, err = f.hub.OpenStream(script.client, Client{}, getTestIdentity)
		require.NoError(t, err)
		defer func() {
			script.heldMemory.Release()
			script.client.closeConnection()
			script.stream.endSender(errConnectionClosed)
			_ = script.stream.Finish(errConnectionClosed)
		}()
		datadriven.RunTest(t, path, script.runCommand)
	})
}

func (s *senderScript) runCommand(t *testing.T, data *datadriven.TestData) string {
	s.output.Reset()
	var prefix string
	var revision, watchID int64
	count, sizeBytes := 1, 1
	for name, destination := range map[string]any{"prefix": &prefix, "revision": &revision, "id": &watchID, "count": &count, "size": &sizeBytes} {
		data.MaybeScanArgs(t, name, destination)
	}
	switch data.Cmd {
	case "create":
		request := newPrefixRequest(prefix, revision)
		request.PrevKv, request.Fragment = data.HasArg("previous"), data.HasArg("fragment")
		s.client.sendCreate(request)
	case "cancel":
		s.client.sendCancel(watchID)
	case "request-progress":
		s.client.sendProgressRequest()
	case "put":
		s.putKeys(prefix, count, sizeBytes)
	case "transaction":
		var puts []mvcctest.Operation
		for index := range count {
			puts = append(puts, newPut(fmt.Sprint(prefix, index), strings.Repeat("v", sizeBytes)))
		}
		s.Apply(puts...)
	case "compact":
		s.Compact(s.Model.GetRevision())
	case "report-stall":
		s.client.reportStall()
	case "expire-eviction-timer":
		s.stream.pendingEviction.Load().timer.Reset(0)
		waitUntil(t, func() bool { return s.stream.evictionReason.Load() != nil })
	case "exhaust-memory":
		pool := s.hub.options.SendPool
		s.heldMemory, _ = pool.TryReserve(0, pool.GetAvailableBytes())
	case "release-memory":
		s.heldMemory.Release()
	case "run":
		s.runSteps()
	case "read":
		s.readPieces()
	default:
		data.Fatalf(t, "unknown command %q", data.Cmd)
	}
	if len(s.client.requests) > 0 {
		require.NoError(t, s.stream.HandleRequest())
	}
	s.waitForPublication()
	return s.output.String()
}

// runSteps waits for the stream's loads, and prints the states through which the sender passes until it waits.
func (s *senderScript) runSteps() {
	for _, w := range s.stream.watchers {
		waitUntil(s.t, func() bool {
			s.stream.takeDoneLoads()
			s.stream.releaseLoads()
			return w.load == nil
		})
	}
	var batch history.Batch
	s.output.WriteString(stateNames[s.stream.state])
	for {
		previousState := s.stream.state
		reason, err := s.stream.runStep(&batch)
		if s.stream.state != previousState {
			s.output.WriteString(" -> " + stateNames[s.stream.state])
		}
		if err != nil {
			fmt.Fprintf(&s.output, "\nend: %v", err)
			return
		}
		if reason != waitNone {
			fmt.Fprintf(&s.output, "\nwait: %s", waitNames[reason])
			return
		}
	}
}

// readPieces prints the responses that the queued pieces complete.
func (s *senderScript) readPieces() {
	for s.client.getQueuedPieceCount() > 0 {
		piece, err := s.client.takePiece()
		require.NoError(s.t, err)
		if piece.messageBytes > 0 {
			s.message = make([]byte, 0, piece.messageBytes)
		}
		s.message = append(s.message, piece.data...)
		piece.release()
		if len(s.message) == cap(s.message) {
			var response pb.WatchResponse
			require.NoError(s.t, proto.Unmarshal(s.message, &response))
			fmt.Fprintf(&s.output, "watch %d: %s\n", response.WatchId, formatResponse(&response))
			s.message = nil
		}
	}
	if s.message != nil {
		s.output.WriteString("a part of a message\n")
	}
}

func formatResponse(response *pb.WatchResponse) string {
	switch events := response.Events; {
	case response.Canceled:
		return strings.TrimSpace("canceled " + response.CancelReason)
	case response.Created:
		return "created"
	case len(events) == 0:
		return fmt.Sprint("progress at revision ", response.Header.Revision)
	default:
		return fmt.Sprintf("%d events of revisions %d to %d, fragment=%t", len(events), events[0].Kv.ModRevision, events[len(events)-1].Kv.ModRevision, response.Fragment)
	}
}
