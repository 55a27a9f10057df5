package watch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// checkedWatch is the client's view of one watch.
type checkedWatch struct {
	request *pb.WatchCreateRequest
	// deliveredRevision is the revision after which the client would resume.
	deliveredRevision int64
	compactRevision   int64
}

// historyChecker compares every response of one stream with the fixture's
// reference history. One goroutine uses it.
type historyChecker struct {
	fixture *fixture
	stream  *testStream
	// observe, if not nil, sees every response.
	observe func(*pb.WatchResponse)

	creating  []*pb.WatchCreateRequest
	watches   map[int64]*checkedWatch
	compacted []*checkedWatch
	// fragment accumulates an incomplete response.
	fragment         *pb.WatchResponse
	progressRevision int64
}

func newHistoryChecker(f *fixture, s *testStream) *historyChecker {
	return &historyChecker{fixture: f, stream: s, watches: map[int64]*checkedWatch{}}
}

// tryCreateWatches returns after the last created response, and checks the responses before it.
func (c *historyChecker) tryCreateWatches(requests ...*pb.WatchCreateRequest) error {
	c.creating = requests
	for _, request := range requests {
		pendingCount := len(c.creating)
		c.stream.sendCreate(request)
		if err := c.receiveUntil(func() bool { return len(c.creating) < pendingCount }); err != nil {
			return err
		}
	}
	return nil
}

func (c *historyChecker) createWatch(request *pb.WatchCreateRequest) {
	c.fixture.t.Helper()
	require.NoError(c.fixture.t, c.tryCreateWatches(request))
}

// cancelWatches cancels the watches for which isSelected is true.
func (c *historyChecker) cancelWatches(isSelected func(*pb.WatchCreateRequest) bool) error {
	for _, id := range slices.Sorted(maps.Keys(c.watches)) {
		if watch := c.watches[id]; watch != nil && isSelected(watch.request) {
			c.stream.sendCancel(id)
			if err := c.receiveUntil(func() bool { return c.watches[id] == nil }); err != nil {
				return err
			}
		}
	}
	return nil
}

// canReceiveProgress reports whether the server answers a progress request at revision.
func (c *historyChecker) canReceiveProgress(revision int64) bool {
	for _, watch := range c.watches {
		if watch.request.StartRevision > revision {
			return false
		}
	}
	return true
}

// receiveAll checks responses until progress shows that the current revision was delivered.
func (c *historyChecker) receiveAll() error {
	revision := c.fixture.getRevision()
	c.stream.sendProgressRequest()
	return c.receiveUntil(func() bool { return c.progressRevision >= revision || len(c.watches) == 0 })
}

func (c *historyChecker) receiveUntil(isDone func() bool) error {
	for !isDone() {
		if err := c.receiveOne(); err != nil {
			return err
		}
	}
	return nil
}

func (c *historyChecker) receiveOne() error {
	response, err := c.stream.receive()
	if err != nil {
		return err
	}
	if c.observe != nil {
		c.observe(response)
	}
	if err := c.checkResponse(response); err != nil {
		return fmt.Errorf("watch %d, header revision %d: %w", response.WatchId, response.Header.Revision, err)
	}
	return nil
}

func (c *historyChecker) checkResponse(response *pb.WatchResponse) error {
	if c.fragment != nil {
		if response.WatchId != c.fragment.WatchId || len(response.Events) == 0 && response.CompactRevision == 0 {
			return fmt.Errorf("response interrupts the fragments of watch %d", c.fragment.WatchId)
		}
		// clientv3 keeps the header of the first fragment.
		if response.CompactRevision == 0 && response.Header.Revision != c.fragment.Header.Revision {
			return fmt.Errorf("the previous fragment has header revision %d", c.fragment.Header.Revision)
		}
		response.Events, c.fragment = append(c.fragment.Events, response.Events...), nil
	}
	watch := c.watches[response.WatchId]
	switch {
	case response.Created && !response.Canceled && watch == nil:
		request := c.creating[0]
		c.creating, c.progressRevision = c.creating[1:], 0
		c.watches[response.WatchId] = &checkedWatch{request: request, deliveredRevision: cmp.Or(request.StartRevision, response.Header.Revision+1) - 1}
	case response.WatchId == -1 && !response.Created:
		c.progressRevision = response.Header.Revision
		for _, watch := range c.watches {
			if err := c.checkDelivery(watch, nil, response.Header.Revision); err != nil {
				return err
			}
		}
	case watch == nil || response.Created || response.Fragment && !watch.request.Fragment:
		return fmt.Errorf("unexpected response %.200v", response)
	case response.CompactRevision != 0:
		expectedSuffix := fmt.Sprintf("last_delivered_revision=%d", watch.deliveredRevision)
		if !response.Canceled || response.CompactRevision <= watch.deliveredRevision+1 || !strings.HasSuffix(response.CancelReason, expectedSuffix) {
			return fmt.Errorf("cancellation %.300v, expected %s", response, expectedSuffix)
		}
		if highest := c.getHighestRestartRevision(watch); response.CompactRevision > highest {
			return fmt.Errorf("cancellation with compact_revision %d, expected at most %d", response.CompactRevision, highest)
		}
		watch.compactRevision = response.CompactRevision
		c.compacted = append(c.compacted, watch)
		delete(c.watches, response.WatchId)
	case response.Canceled:
		delete(c.watches, response.WatchId)
	case response.Fragment:
		c.fragment = response
	case len(response.Events) == 0:
		return c.checkDelivery(watch, nil, response.Header.Revision)
	case response.Header.Revision < response.Events[len(response.Events)-1].Kv.ModRevision:
		return fmt.Errorf("header revision is below the last event's")
	default:
		if err := c.checkDelivery(watch, response.Events, response.Events[len(response.Events)-1].Kv.ModRevision); err != nil {
			return err
		}
		if undelivered := c.getExpectedEvents(watch, response.Header.Revision); len(undelivered) > 0 {
			return fmt.Errorf("header revision covers %d undelivered events", len(undelivered))
		}
	}
	return nil
}

// checkDelivery requires events to be all the undelivered events of watch up to revision.
func (c *historyChecker) checkDelivery(watch *checkedWatch, events []*mvccpb.Event, revision int64) error {
	if revision < watch.deliveredRevision {
		return fmt.Errorf("revision %d follows revision %d", revision, watch.deliveredRevision)
	}
	expected := c.getExpectedEvents(watch, revision)
	for i := range min(len(events), len(expected)) {
		if !proto.Equal(expected[i], events[i]) {
			return fmt.Errorf("event %d after revision %d is %.300v, expected %.300v", i, watch.deliveredRevision, events[i], expected[i])
		}
	}
	if len(events) != len(expected) {
		return fmt.Errorf("%d events in revisions (%d, %d], expected %d", len(events), watch.deliveredRevision, revision, len(expected))
	}
	watch.deliveredRevision = revision
	return nil
}

func (c *historyChecker) getExpectedEvents(watch *checkedWatch, revision int64) (expected []*mvccpb.Event) {
	request := watch.request
	keyRange := mvcc.NewKeyRange(request.Key, request.RangeEnd)
	for _, event := range c.fixture.Model.GetEvents(keyRange, mvcc.Revision(watch.deliveredRevision+1), mvcc.Revision(revision)) {
		converted, filter := &mvccpb.Event{Kv: convertKeyValue(&event.KeyValue)}, pb.WatchCreateRequest_NOPUT
		if event.IsDelete {
			converted.Type, filter = mvccpb.Event_DELETE, pb.WatchCreateRequest_NODELETE
		}
		if request.PrevKv && event.Previous != nil && event.CreateRevision != event.Sequence.Revision {
			converted.PrevKv = convertKeyValue(event.Previous)
		}
		if !slices.Contains(request.Filters, filter) {
			expected = append(expected, converted)
		}
	}
	return expected
}

func convertKeyValue(keyValue *mvcctest.KeyValue) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{
		Key: keyValue.Key, Value: keyValue.Value, Version: keyValue.VersionNumber, Lease: int64(keyValue.Lease),
		CreateRevision: int64(keyValue.CreateRevision), ModRevision: int64(keyValue.Sequence.Revision),
	}
}

// getHighestRestartRevision returns the revision from which compaction has left every event of watch
// complete. Defragment removes the previous values of the compaction revision's own events.
func (c *historyChecker) getHighestRestartRevision(watch *checkedWatch) int64 {
	_, compacted := c.fixture.Store.GetRevisions()
	if watch.request.PrevKv {
		return int64(compacted) + 1
	}
	return int64(compacted)
}

// checkAbort requires that compaction has removed a part of an event that some watch still needed.
func (c *historyChecker) checkAbort(abort error) error {
	for _, watch := range c.watches {
		if len(c.getExpectedEvents(watch, c.getHighestRestartRevision(watch)-1)) > 0 {
			return nil
		}
	}
	return fmt.Errorf("no undelivered event is compacted, but the stream ended with: %w", abort)
}

// checkEviction requires every reported position to be one from which a watch
// resumes with no gap and no duplicate.
func (c *historyChecker) checkEviction(eviction *EvictionError) error {
	if c.fragment != nil || len(eviction.Positions) != min(len(c.watches), maxReportedWatchCount) {
		return fmt.Errorf("eviction with %d positions for %d watches, incomplete response: %t", len(eviction.Positions), len(c.watches), c.fragment != nil)
	}
	for _, position := range eviction.Positions {
		if position.LastDeliveredRevision < eviction.LastDeliveredRevision {
			return fmt.Errorf("position %+v is below revision %d", position, eviction.LastDeliveredRevision)
		}
		if err := c.checkDelivery(c.watches[position.WatchID], nil, int64(position.LastDeliveredRevision)); err != nil {
			return fmt.Errorf("position %+v: %w", position, err)
		}
	}
	return nil
}

// resume continues the watches on a new stream, each after its last delivered revision.
func (c *historyChecker) resume() error {
	c.stream.close()
	requests := c.creating
	for _, watch := range c.watches {
		request := proto.CloneOf(watch.request)
		request.StartRevision = watch.deliveredRevision + 1
		requests = append(requests, request)
	}
	c.stream, c.fragment = c.fixture.openStream(), nil
	clear(c.watches)
	return c.tryCreateWatches(requests...)
}
