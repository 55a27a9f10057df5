package load

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// expectedWatch is a watch, and what is known of its events.
type expectedWatch struct {
	request     *pb.WatchCreateRequest
	description string
	// getRows is set for a watch of the data set's rows, and returns all its events.
	getRows func() (rows []row, hasMore bool)
	// hasEveryRevision is set for a watch of all keys without a filter.
	hasEveryRevision bool
}

func (g callGenerator) drawWatchRequest() expectedWatch {
	request := &pb.WatchCreateRequest{PrevKv: g.options.drawOneIn(2), Fragment: g.options.drawOneIn(3), ProgressNotify: g.options.drawOneIn(3)}
	expected := expectedWatch{request: request}
	if g.options.drawOneIn(2) {
		request.StartRevision = g.drawLoadRevision()
	}
	switch g.options.IntN(4) {
	case 0:
		var rows []row
		request.Key, request.RangeEnd, rows = g.drawKeyRange()
		request.StartRevision, expected.description = g.drawLoadRevision(), fmt.Sprintf("%d loaded keys", len(rows))
		expected.getRows = sync.OnceValues(func() ([]row, bool) {
			return g.selectRows(rows, &pb.RangeRequest{MinModRevision: request.StartRevision, SortTarget: pb.RangeRequest_MOD})
		})
	case 1:
		request.Key, request.RangeEnd, expected.hasEveryRevision, expected.description = []byte{0}, []byte{0}, true, "all keys"
	case 2:
		request.Key, expected.description = g.drawPut().Key, "one mutable key"
	default:
		request.Key, request.RangeEnd = getPrefixRange(g.mutable.prefix)
		if expected.description = "the mutable keys"; g.options.drawOneIn(3) {
			request.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(g.options.IntN(2))}
		}
	}
	expected.description += fmt.Sprintf(" (past %t, prev_kv %t, fragment %t)", request.StartRevision != 0, request.PrevKv, request.Fragment)
	return expected
}

// drawWatch returns a stream on which watch i has the ID i+1.
func (g callGenerator) drawWatch() *randomCall {
	call := &randomCall{method: pb.Watch_Watch_FullMethodName, isEndless: true, definedErrors: []string{"last_delivered_revision="}}
	var watches []expectedWatch
	optionSeed, optionCount := g.options.Uint64(), g.options.drawSize(4)
	cancels, requestsProgress := g.options.drawOneIn(5), g.options.drawOneIn(3)
	for watchCount := g.options.drawSize(g.options.drawSize(2000)); len(watches) < watchCount && len(call.body) < largeValueBytes; {
		expected := callGenerator{g.dataSet, newGenerator(optionSeed, uint64(len(watches)%optionCount)), g.keys}.drawWatchRequest()
		watches = append(watches, expected)
		expected.request.WatchId = int64(len(watches))
		call.body = append(call.body, encodeMessage(newCreateRequest(expected.request))...)
		if cancels && len(watches)%2 == 0 {
			cancel := &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: int64(len(watches) / 2)}}
			call.body = append(call.body, encodeMessage(&pb.WatchRequest{RequestUnion: cancel})...)
		}
		if requestsProgress {
			progress := &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}
			call.body = append(call.body, encodeMessage(&pb.WatchRequest{RequestUnion: progress})...)
		}
	}
	call.description = fmt.Sprintf("%d watches such as of %s", len(watches), watches[0].description)
	call.verifyResponse = func(reader *messageReader) (func() error, error) {
		return func() error { return newWrongAnswer("the stream ended without an error") }, g.verifyWatches(reader, watches)
	}
	return call
}

// watchPosition is what one watch has received.
type watchPosition struct {
	eventCount int
	revision   int64
}

func (d *dataSet) verifyWatches(reader *messageReader, watches []expectedWatch) error {
	const watchIDField, eventsField = 2, 11
	positions := map[uint64]watchPosition{}
	return reader.readMessages(func(sizeBytes uint64) error {
		// Members encode fields in the order of their numbers.
		var watchID uint64
		return reader.readFields(sizeBytes, func(number protowire.Number, value uint64) error {
			if number == watchIDField {
				watchID = value
			}
			if number != eventsField {
				return nil
			}
			var event mvccpb.Event
			if err := reader.decodeField(value, &event); err != nil {
				return err
			}
			if watchID == 0 || watchID > uint64(len(watches)) {
				return newWrongAnswer("received an event for the unknown watch %d", watchID)
			}
			position := positions[watchID]
			positions[watchID] = watchPosition{position.eventCount + 1, event.Kv.GetModRevision()}
			return d.verifyEvent(&event, watches[watchID-1], position)
		})
	})
}

func (d *dataSet) verifyEvent(event *mvccpb.Event, expected expectedWatch, position watchPosition) error {
	if expected.getRows != nil {
		rows, _ := expected.getRows()
		if position.eventCount >= len(rows) {
			return newWrongAnswer("received more than the expected %d events", len(rows))
		}
		return d.verifyRow(event.Kv, rows[position.eventCount], false)
	}
	revision, previousRevision := event.Kv.GetModRevision(), max(position.revision, expected.request.StartRevision-1)
	if revision < max(position.revision, expected.request.StartRevision) || expected.hasEveryRevision && previousRevision > 0 && revision > previousRevision+1 {
		return newWrongAnswer("revision %d follows revision %d in a watch of %s", revision, previousRevision, expected.description)
	}
	if isReplacement := event.Type == mvccpb.Event_DELETE || event.Kv.GetVersion() > 1; (event.PrevKv != nil) != (isReplacement && expected.request.PrevKv) {
		return newWrongAnswer("the event for key %.60q at revision %d has prev_kv=%t in a watch of %s", event.Kv.GetKey(), revision, event.PrevKv != nil, expected.description)
	}
	return cmp.Or(d.verifyMutableValue(event.Kv), d.verifyMutableValue(event.PrevKv))
}

// verifyMutableValue accepts nil, and the keys of other tables.
func (d *dataSet) verifyMutableValue(keyValue *mvccpb.KeyValue) error {
	if bytes.HasPrefix(keyValue.GetKey(), []byte(d.mutable.prefix)) && !bytes.Equal(keyValue.Value, d.getValue(keyValue.Key, len(keyValue.Value))) {
		return newWrongAnswer("key %.60q at revision %d has a value that nobody wrote", keyValue.Key, keyValue.ModRevision)
	}
	return nil
}
