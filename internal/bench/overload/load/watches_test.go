package load

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// evictedStream returns its responses, and then an eviction at revision.
type evictedStream struct {
	pb.Watch_WatchClient
	responses []*pb.WatchResponse
	revision  int64
}

func (*evictedStream) Send(*pb.WatchRequest) error { return nil }

func (s *evictedStream) Recv() (response *pb.WatchResponse, _ error) {
	if len(s.responses) == 0 {
		return nil, fmt.Errorf("last_delivered_revision=%d", s.revision)
	}
	response, s.responses = s.responses[0], s.responses[1:]
	return response, nil
}

func newDeletionResponse(revisions ...int64) *pb.WatchResponse {
	response := &pb.WatchResponse{}
	for _, revision := range revisions {
		response.Events = append(response.Events, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{ModRevision: revision}})
	}
	return response
}

func TestRevisionOfAFinalEvictionIsChecked(t *testing.T) {
	for revision, violationCount := range map[int64]int{2: 1, 3: 0, 4: 0} {
		w, lastResponse := &watcher{runner: &runner{result: Result{Counters: map[string]int64{}}}}, newDeletionResponse(1, 2)
		_, err := w.record.AddEvent(lastResponse.Events[0])
		require.NoError(t, err)
		w.cancelWatch(&evictedStream{responses: []*pb.WatchResponse{newDeletionResponse(3)}, revision: revision}, lastResponse)
		require.Len(t, w.problems.TakeProblems().Violations, violationCount, "revision %d", revision)
		require.EqualValues(t, 1, w.result.Counters[FinalEvictionCounter])
		// history.Verify requires every event through ThroughRevision.
		require.EqualValues(t, 3, w.record.Summary.Count)
		require.Equal(t, max(revision, 3), w.record.ThroughRevision)
	}
}
