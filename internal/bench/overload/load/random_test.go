package load

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
)

func TestSeedFixesTheRound(t *testing.T) {
	describeRound := func(seed uint64, index int) string { return DrawRandomRound(seed, index, 128<<20).String() }
	expected := describeRound(1, 2)
	require.Equal(t, expected, describeRound(1, 2))
	require.NotEqual(t, expected, describeRound(1, 3))
	require.NotEqual(t, expected, describeRound(2, 2))
}

func TestPlantedDefectsInResponses(t *testing.T) {
	d := &dataSet{content: bytes.Repeat([]byte("abc"), largeValueBytes), mutable: &table{prefix: "t"}}
	var keyValues []*mvccpb.KeyValue
	for index := range 3 {
		revision := int64(10 + index)
		d.rows = append(d.rows, row{table: d.mutable, index: index, valueBytes: 5, revision: revision})
		put := d.newPutRequest(d.rows[index])
		keyValues = append(keyValues, &mvccpb.KeyValue{Key: put.Key, Value: put.Value, CreateRevision: revision, ModRevision: revision, Version: 1})
	}
	getRows := func() ([]row, bool) { return d.rows, false }
	list := &randomCall{method: rangeMethod.name, verifyResponse: func(reader *messageReader) (func() error, error) {
		parser, verifyCompletion := d.newRangeVerifier(expectedRange{&pb.RangeRequest{}, len(d.rows), getRows})
		return verifyCompletion, parser.parseMessages(reader, rangeMethod)
	}}
	run := &roundRun{}
	readList := func(body []byte) error {
		return run.readResponse(bytes.NewReader(body), &http.Response{Trailer: http.Header{"Grpc-Status": {"0"}}}, list)
	}
	verifyKeyValues := func(keyValues ...*mvccpb.KeyValue) []error {
		events := &pb.WatchResponse{WatchId: 1}
		for _, keyValue := range keyValues {
			events.Events = append(events.Events, &mvccpb.Event{Kv: keyValue})
		}
		errs := []error{readList(encodeMessage(&pb.RangeResponse{Kvs: keyValues, Count: 3}))}
		for _, watch := range []expectedWatch{{getRows: getRows}, {request: &pb.WatchCreateRequest{StartRevision: 10}, hasEveryRevision: true}} {
			errs = append(errs, d.verifyWatches(newMessageReader(bytes.NewReader(encodeMessage(events)), 16), []expectedWatch{watch}))
		}
		return errs
	}
	require.Equal(t, []error{nil, nil, nil}, verifyKeyValues(keyValues...))
	damaged := &mvccpb.KeyValue{Key: keyValues[1].Key, Value: []byte("xxxxx"), CreateRevision: 11, ModRevision: 11, Version: 1}
	for _, err := range slices.Concat(
		verifyKeyValues(keyValues[0], keyValues[2]), verifyKeyValues(keyValues[1], keyValues[0], keyValues[2]), verifyKeyValues(keyValues[0], damaged, keyValues[2]),
	) {
		require.ErrorIs(t, err, errWrongAnswer)
	}
	truncatedErr := readList(encodeMessage(&pb.RangeResponse{Kvs: keyValues})[:20])
	for _, err := range []error{truncatedErr, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCRequestTooManyRequests, http2.StreamError{Code: http2.ErrCodeInternal}} {
		require.Equal(t, NonRetryableCounter, run.classifyError(list, err), "%v", err)
	}
}
