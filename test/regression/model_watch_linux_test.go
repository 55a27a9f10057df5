package regression

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

type modelWatch struct {
	request           *pb.WatchCreateRequest
	deliveredRevision int64
	fragments         []*mvccpb.Event
}

// checkEvents requires that events are exactly those of the watch after deliveredRevision and through revision.
func (m *historyModel) checkEvents(state *modelWatch, events []*mvccpb.Event, revision int64, description string) {
	var expected []*mvccpb.Event
	m.mutex.RLock()
	for _, event := range m.events[sort.Search(len(m.events), func(i int) bool { return m.events[i].Kv.ModRevision > state.deliveredRevision }):] {
		if event.Kv.ModRevision > revision {
			break
		}
		if bytes.Compare(event.Kv.Key, state.request.Key) >= 0 && bytes.Compare(event.Kv.Key, state.request.RangeEnd) < 0 &&
			!slices.Contains(state.request.Filters, pb.WatchCreateRequest_FilterType(event.Type)) {
			expected = append(expected, event)
		}
	}
	m.mutex.RUnlock()
	if revision < state.deliveredRevision || !slices.EqualFunc(expected, events, func(a, b *mvccpb.Event) bool {
		return a.Type == b.Type && areKeyValuesEqual(a.Kv, b.Kv, false) && (!state.request.PrevKv || areKeyValuesEqual(a.PrevKv, b.PrevKv, false))
	}) {
		m.t.Errorf("%s of watch %v in (%d, %d]: %d events, expected %d", description, state.request, state.deliveredRevision, revision, len(events), len(expected))
	}
	state.deliveredRevision = revision
	m.countOutcome("watch "+description, max(len(events), 1))
}

func (m *historyModel) sendRandomRequests(ctx context.Context, random *rand.Rand, stream pb.Watch_WatchClient, creations chan<- *pb.WatchCreateRequest) {
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 150*time.Millisecond)) {
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
		switch watchID := 1 + random.Int64N(6); random.IntN(5) {
		case 0:
			request.RequestUnion = &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: watchID}}
		case 1, 2:
			first := random.IntN(modelKeyCount)
			creation := &pb.WatchCreateRequest{
				WatchId: watchID, Key: formatModelKey(first), RangeEnd: formatModelKey(first + 1<<random.IntN(13)), PrevKv: random.IntN(2) == 0, Fragment: random.IntN(2) == 0,
				ProgressNotify: random.IntN(2) == 0, StartRevision: max(m.getRevision()+20-random.Int64N(500), 1) * random.Int64N(2),
			}
			if random.IntN(4) == 0 {
				creation.Filters = append(creation.Filters, pb.WatchCreateRequest_FilterType(random.IntN(2)))
			}
			creations <- creation
			request.RequestUnion = &pb.WatchRequest_CreateRequest{CreateRequest: creation}
		}
		_ = stream.Send(request)
	}
}

// checkRandomStream creates and cancels watches with six reused IDs on one stream, and sometimes stops reading.
func (m *historyModel) checkRandomStream(ctx context.Context, random *rand.Rand, connection *grpc.ClientConn) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	stream, err := pb.NewWatchClient(connection).Watch(ctx)
	if err != nil {
		time.Sleep(10 * time.Millisecond)
		return
	}
	creations := make(chan *pb.WatchCreateRequest, 10_000)
	go m.sendRandomRequests(ctx, rand.New(rand.NewPCG(random.Uint64(), 0)), stream, creations)
	states, stallTime := map[int64]*modelWatch{}, time.Now().Add(drawDuration(random, 20*time.Second))
	for {
		if time.Now().After(stallTime) {
			time.Sleep(3 * time.Second)
			stallTime = time.Now().Add(5 * time.Second)
		}
		response, err := stream.Recv()
		if err != nil {
			m.countOutcome("stream end "+status.Code(err).String(), 1)
			for _, detail := range status.Convert(err).Details() {
				positions := detail.(*errdetails.ErrorInfo).Metadata
				if len(positions) != len(states) {
					m.t.Errorf("eviction names %d watches, expected %d", len(positions), len(states))
				}
				for watchID, state := range states {
					revision, _ := strconv.ParseInt(positions[fmt.Sprint(watchID)], 10, 64)
					m.checkEvents(state, state.fragments, revision, "eviction positions")
				}
			}
			return
		}
		switch state := states[response.WatchId]; {
		case response.Created:
			if request := <-creations; !response.Canceled {
				states[response.WatchId] = &modelWatch{request: request, deliveredRevision: cmp.Or(request.StartRevision, response.Header.Revision+1) - 1}
			}
		case response.Canceled:
			if _, text, isFound := strings.Cut(response.CancelReason, "last_delivered_revision="); isFound {
				revision, _ := strconv.ParseInt(text, 10, 64)
				m.checkEvents(state, nil, revision, "compaction positions")
			}
			delete(states, response.WatchId)
		case response.WatchId == -1:
			for _, state := range states {
				m.checkEvents(state, nil, response.Header.Revision, "progress broadcasts")
			}
		case len(response.Events) == 0:
			m.checkEvents(state, nil, response.Header.Revision, "progress notifications")
		default:
			if state.fragments = append(state.fragments, response.Events...); response.Fragment {
				m.countOutcome("watch fragments", 1)
			} else {
				m.checkEvents(state, state.fragments, state.fragments[len(state.fragments)-1].Kv.ModRevision, "events")
				state.fragments = nil
			}
		}
	}
}
