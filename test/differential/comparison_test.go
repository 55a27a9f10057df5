package differential

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
)

var errDifference = errors.New("the servers differ")

// comparison sends each generated call to both servers.
type comparison struct {
	*generator
	ctx         context.Context
	etcd, levee *server
	// openWatches maps a watch's ID to its request. highestStartRevision is over all watches ever opened.
	openWatches          map[int64]*pb.WatchCreateRequest
	highestStartRevision int64
	// repeatedKeyRevisions both put and deleted one key. A compaction at such a revision corrupts etcd.
	repeatedKeyRevisions []int64
	// alarmDepth is the number of running compareAlarm calls, during which Puts may fail.
	alarmDepth int
	// outcomeCounts shows what the run covered.
	outcomeCounts map[string]int
}

func formatMessage(message proto.Message) string {
	longString := regexp.MustCompile(`("(?:\\.|[^"\\]){24})(?:\\.|[^"\\]){24,}"|("(?:\\.|[^"\\])*")`)
	return longString.ReplaceAllStringFunc(prototext.MarshalOptions{}.Format(message), func(quoted string) string {
		if prefix := longString.FindStringSubmatch(quoted)[1]; prefix != "" {
			return fmt.Sprintf(`%s"...(%d characters)`, prefix, len(quoted))
		}
		return quoted
	})
}

func compareMessages(subject func() string, expected, actual proto.Message) error {
	if proto.Equal(expected, actual) {
		return nil
	}
	return fmt.Errorf("%w on %s\n etcd: %s\nLevee: %s", errDifference, subject(), formatMessage(expected), formatMessage(actual))
}

func (c *comparison) compareCall(method string, request, emptyResponse proto.Message) error {
	if method != pb.Lease_LeaseKeepAlive_FullMethodName && c.drawChance(0.5) {
		// An unknown field is ignored. A truncated one fails the call.
		request.ProtoReflect().SetUnknown(pick(c.generator, []byte{0xf8, 0x07, 0x01}, []byte{0xfa, 0x07, 0x05}))
	}
	return c.compareExactCall(method, request, emptyResponse)
}

func (c *comparison) compareExactCall(method string, request, emptyResponse proto.Message) error {
	expected := c.etcd.invoke(c.ctx, getReferenceMethod(method, request), request, emptyResponse)
	actual := c.levee.invoke(c.ctx, method, request, emptyResponse)
	err := compareMessages(func() string {
		return fmt.Sprintf("%s {%s} at revision %d, compacted at %d", method, formatMessage(request), c.current, c.compacted)
	}, expected, actual)
	outcome := "OK"
	switch typed := expected.(type) {
	case *statuspb.Status:
		outcome = typed.Message
	case *pb.RangeResponse:
		if len(typed.Kvs) > 3 {
			c.observed = typed.Kvs
		}
	case *pb.CompactionResponse:
		c.compacted = request.(*pb.CompactionRequest).Revision
	case *pb.TxnResponse:
		outcome = fmt.Sprintf("succeeded=%t", typed.Succeeded)
		if hasRepeatedKey(request.(*pb.TxnRequest), typed) {
			c.repeatedKeyRevisions = append(c.repeatedKeyRevisions, typed.Header.Revision)
		}
	}
	if response, hasHeader := expected.(interface{ GetHeader() *pb.ResponseHeader }); hasHeader {
		c.current = max(c.current, response.GetHeader().GetRevision())
	}
	c.outcomeCounts[path.Base(method)+": "+outcome]++
	return err
}

func (c *comparison) compareRandomStep() error {
	switch roll := c.random.IntN(1000); {
	case roll < 6:
		return c.compareBulkLoad()
	case roll < 230:
		return c.compareCall(pb.KV_Put_FullMethodName, c.generatePut(), &pb.PutResponse{})
	case roll < 400:
		return c.compareCall(pb.KV_Range_FullMethodName, c.generateRange(), &pb.RangeResponse{})
	case roll < 460:
		return c.compareCall(pb.KV_RangeStream_FullMethodName, c.generateRange(), &pb.RangeResponse{})
	case roll < 500:
		return c.compareCall(pb.KV_DeleteRange_FullMethodName, c.generateDeleteRange(), &pb.DeleteRangeResponse{})
	case roll < 830:
		return c.compareCall(pb.KV_Txn_FullMethodName, c.generateTxn(), &pb.TxnResponse{})
	case roll < 870:
		return c.compareCall(pb.Lease_LeaseGrant_FullMethodName, c.generateLeaseGrant(), &pb.LeaseGrantResponse{})
	case roll < 885:
		return c.compareCall(pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: c.generateLeaseID()}, &pb.LeaseRevokeResponse{})
	case roll < 915:
		request := &pb.LeaseTimeToLiveRequest{ID: c.generateLeaseID(), Keys: c.drawChance(80)}
		return c.compareCall(pb.Lease_LeaseTimeToLive_FullMethodName, request, &pb.LeaseTimeToLiveResponse{})
	case roll < 930:
		return c.compareCall(pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveRequest{ID: c.generateLeaseID()}, &pb.LeaseKeepAliveResponse{})
	case roll < 940:
		return c.compareCall(pb.Lease_LeaseLeases_FullMethodName, &pb.LeaseLeasesRequest{}, &pb.LeaseLeasesResponse{})
	case roll < 955:
		return c.compareCompaction()
	case roll < 980:
		return c.compareWatchCreate()
	case roll < 993:
		return c.compareWatchCancel()
	case roll < 997:
		return c.compareAlarm()
	default:
		// The sizes are above --max-request-bytes, and above gRPC's limit.
		request := &pb.PutRequest{Key: []byte("a"), Value: bytes.Repeat([]byte("v"), pick(c.generator, 1600<<10, 2100<<10))}
		return c.compareCall(pb.KV_Put_FullMethodName, request, &pb.PutResponse{})
	}
}

// compareBulkLoad writes enough keys for responses of many chunks and for cached
// counts. They stay until a random DeleteRange covers them.
func (c *comparison) compareBulkLoad() error {
	prefix := c.generateKey()
	for batch := range 11 {
		request := &pb.TxnRequest{}
		for index := range 100 {
			put := &pb.PutRequest{Key: fmt.Appendf(nil, "%s/%03d", prefix, index*11+batch), Value: bytes.Repeat([]byte{byte(c.random.Uint32())}, c.random.IntN(600))}
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		if err := c.compareExactCall(pb.KV_Txn_FullMethodName, request, &pb.TxnResponse{}); err != nil {
			return err
		}
	}
	return nil
}

// compareCompaction waits for the watches first, because it would cancel those that are behind.
func (c *comparison) compareCompaction() error {
	if err := c.compareWatchTranscripts(); err != nil {
		return err
	}
	request := &pb.CompactionRequest{Revision: c.generateRevision(), Physical: c.drawChance(10)}
	for slices.Contains(c.repeatedKeyRevisions, request.Revision) {
		request.Revision--
	}
	return c.compareCall(pb.KV_Compact_FullMethodName, request, &pb.CompactionResponse{})
}

// compareAlarm runs some steps under an alarm.
func (c *comparison) compareAlarm() error {
	alarmType, memberID := pick(c.generator, pb.AlarmType_NOSPACE, pb.AlarmType_NOSPACE, pb.AlarmType_NONE, 9), c.random.Uint64N(3)
	compareAction := func(action pb.AlarmRequest_AlarmAction, alarmType pb.AlarmType) error {
		return c.compareExactCall(pb.Maintenance_Alarm_FullMethodName, &pb.AlarmRequest{Action: action, Alarm: alarmType, MemberID: memberID}, &pb.AlarmResponse{})
	}
	c.alarmDepth++
	defer func() { c.alarmDepth-- }()
	err := errors.Join(c.advanceToWatches(), compareAction(pb.AlarmRequest_ACTIVATE, alarmType), compareAction(pb.AlarmRequest_ACTIVATE, alarmType))
	for step := 0; step < 15 && err == nil; step++ {
		err = c.compareRandomStep()
	}
	return errors.Join(err, compareAction(pb.AlarmRequest_GET, pb.AlarmType(c.random.Int32N(3))),
		compareAction(pb.AlarmRequest_DEACTIVATE, alarmType), compareAction(pb.AlarmRequest_DEACTIVATE, alarmType))
}

func (c *comparison) runOnBothServers(action func(*server) error) error {
	if err := action(c.etcd); err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	if err := action(c.levee); err != nil {
		return fmt.Errorf("levee: %w", err)
	}
	return nil
}

func (c *comparison) sendWatchRequest(request *pb.WatchRequest) error {
	return c.runOnBothServers(func(s *server) error { return s.sendWatchRequest(request) })
}

func (c *comparison) compareWatchCreate() error {
	request := c.generateWatchCreate()
	if c.alarmDepth != 0 {
		request.StartRevision = min(request.StartRevision, c.current)
	}
	if request.StartRevision > 0 && request.StartRevision == c.compacted {
		request.PrevKv = false // etcd omits a compacted prev_kv, and Levee cancels the watch.
	}
	if err := c.sendWatchRequest(newWatchCreate(request)); err != nil {
		return err
	}
	for watchID, transcript := range c.etcd.transcripts {
		if watchID < 0 || watchID == sentinelWatchID || c.openWatches[watchID] != nil || !slices.ContainsFunc(transcript, (*pb.WatchResponse).GetCreated) {
			continue
		}
		c.openWatches[watchID], c.highestStartRevision = request, max(c.highestStartRevision, request.StartRevision)
		if request.StartRevision > 0 && request.StartRevision < c.compacted {
			return c.compareCompactedWatch(watchID)
		}
	}
	return nil
}

func (c *comparison) compareCompactedWatch(watchID int64) error {
	c.outcomeCounts["Watch: compacted"]++
	if err := c.runOnBothServers(func(s *server) error { return s.waitForCompactedWatch(watchID) }); err != nil {
		return err
	}
	// etcd keeps a compacted watch, and answers no progress request, until the client cancels it. Only etcd confirms that.
	if err := errors.Join(c.compareTranscript(watchID), c.sendWatchRequest(newWatchCancel(watchID))); err != nil {
		return err
	}
	delete(c.etcd.transcripts, watchID)
	delete(c.openWatches, watchID)
	return c.compareTranscript(watchID)
}

func (c *comparison) compareWatchCancel() error {
	if err := c.compareWatchTranscripts(); err != nil {
		return err
	}
	if c.drawChance(10) {
		if err := c.sendWatchRequest(&pb.WatchRequest{}); err != nil {
			return err
		}
	}
	const unknownWatchID = 999
	watchID := pick(c.generator, append(slices.Sorted(maps.Keys(c.openWatches)), unknownWatchID)...)
	if err := c.sendWatchRequest(newWatchCancel(watchID)); err != nil {
		return err
	}
	err := c.compareTranscript(watchID)
	delete(c.openWatches, watchID)
	return err
}

// compareWatchTranscripts waits until all watches are up to date, and compares what they received.
func (c *comparison) compareWatchTranscripts() error {
	if err := c.advanceToWatches(); err != nil {
		return err
	}
	if err := c.runOnBothServers(func(s *server) error { return s.waitForWatches(c.current) }); err != nil {
		return err
	}
	for _, watchID := range slices.Concat(slices.Sorted(maps.Keys(c.etcd.transcripts)), slices.Sorted(maps.Keys(c.levee.transcripts))) {
		if err := c.compareTranscript(watchID); err != nil {
			return err
		}
	}
	return nil
}

// advanceToWatches writes until no watch starts at a future revision, since such a watch suppresses progress responses.
func (c *comparison) advanceToWatches() error {
	for c.current < c.highestStartRevision {
		if err := c.compareExactCall(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("a")}, &pb.PutResponse{}); err != nil {
			return err
		}
	}
	return nil
}

// compareTranscript compares and then discards the responses to one watch ID.
func (c *comparison) compareTranscript(watchID int64) error {
	end := []*pb.WatchResponse{{CancelReason: "no further response"}}
	expected, actual := slices.Concat(c.etcd.transcripts[watchID], end), slices.Concat(c.levee.transcripts[watchID], end)
	delete(c.etcd.transcripts, watchID)
	delete(c.levee.transcripts, watchID)
	for index := range min(len(expected), len(actual)) {
		c.outcomeCounts["Watch: event"] += len(expected[index].Events)
		if err := compareMessages(func() string {
			return fmt.Sprintf("response %d of watch %d {%s}, compacted at %d", index, watchID, formatMessage(c.openWatches[watchID]), c.compacted)
		}, expected[index], actual[index]); err != nil {
			return err
		}
	}
	return nil
}
