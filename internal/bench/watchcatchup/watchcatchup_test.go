package watchcatchup

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/bench/workload"
)

func TestMain(m *testing.M) { os.Exit(verifytest.RunTests(m)) }

func TestEveryWatchReceivesItsEvents(t *testing.T) {
	var results []Result
	options := Options{
		Command: append(verifytest.GetServerCommand(t), "--memory-budget=128MiB", "--witness-directory="+t.TempDir()), Seed: 1, Scale: 0.002, RowTimeout: verifytest.Timeout,
		OnLoad: func(result LoadResult) { require.Greater(t, result.EventCount, 7000) }, OnResult: func(result Result) { results = append(results, result) },
	}
	for _, name := range ListRowNames() {
		if !strings.HasSuffix(name, "slow-disk") {
			options.RowNames = append(options.RowNames, name)
		}
	}
	require.NoError(t, Run(t.Context(), options))
	require.Len(t, results, len(options.RowNames))
	for _, result := range results {
		require.Equal(t, result.WatchCount, result.CurrentCount, result.RowName)
		require.Equal(t, result.ExpectedEventCount, result.EventCount, result.RowName)
		require.Positive(t, result.EventCount, result.RowName)
	}
}

func TestEveryWrongFieldOfAnEventIsDetected(t *testing.T) {
	generator := workload.NewValueGenerator(1, 2)
	value, checksum := generator.AppendValue(nil, 1, 0, 100)
	previousValue, previousChecksum := generator.AppendValue(nil, 2, 0, 100)
	s := &session{keyspace: workload.Keyspace{ObjectCount: 1, ObjectPrefixCount: 1}, loadRevision: 2}
	s.journal = []change{{revision: 2, checksum: previousChecksum}, {revision: 5, checksum: checksum}}
	expected := s.replayJournal(workload.KeyRange{End: 1}, false)
	for name, modify := range map[string]func(*mvccpb.Event){
		"none":            func(*mvccpb.Event) {},
		"type":            func(event *mvccpb.Event) { event.Type = mvccpb.Event_DELETE },
		"key":             func(event *mvccpb.Event) { event.Kv.Key = []byte("other") },
		"value":           func(event *mvccpb.Event) { event.Kv.Value = previousValue },
		"truncated value": func(event *mvccpb.Event) { event.Kv.Value = value[:99] },
		"mod_revision":    func(event *mvccpb.Event) { event.Kv.ModRevision++ },
		"create_revision": func(event *mvccpb.Event) { event.Kv.CreateRevision++ },
		"version":         func(event *mvccpb.Event) { event.Kv.Version++ },
		"prev_kv":         func(event *mvccpb.Event) { event.PrevKv = nil },
		"previous value":  func(event *mvccpb.Event) { event.PrevKv.Value = nil },
	} {
		event := &mvccpb.Event{
			Kv:     &mvccpb.KeyValue{Key: []byte(expected.keys[0]), CreateRevision: 2, ModRevision: 5, Version: 2, Value: value},
			PrevKv: &mvccpb.KeyValue{Key: []byte(expected.keys[0]), CreateRevision: 2, ModRevision: 2, Version: 1, Value: previousValue},
		}
		modify(event)
		require.Equal(t, name == "none", expected.events[0].matches(event, expected.keys[0], true), name)
	}
}
