package activity

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

var testQuery = Query{Duration: time.Second, Depth: 2, RowCount: 3, SortKey: "load"}

func newTestClient(port int, userAgent string) *Client {
	return NewClient(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: port}, "name", userAgent)
}

func startList(client *Client, prefix string, sentBytes int64) *Call {
	call := &Call{}
	call.Start(client, pb.KV_Range_FullMethodName)
	call.RecordRequest(&pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte{0}}, 10)
	call.RecordResponse(sentBytes, 5)
	return call
}

func TestPrefixOfARange(t *testing.T) {
	for _, test := range []struct{ key, rangeEnd, expected string }{
		{"/registry/pods/default/a", "", "/registry/pods/"},
		{"/registry/pods/a\x00", "/registry/pods0", "/registry/pods/"},
		{"/registry/pods", "/registry/podt", "/registry/pods"},
		{"/registry/health", "", "/registry/"},
		{"a/b/c/d", "", "a/b/"},
		{"key", "", ""},
		{"\x1b\xff\n/a", "", `\x1b\xff\n/`},
		{"a/" + strings.Repeat("b", 100) + "/", "", "a/"},
	} {
		keys := keyRange{newKeyHead([]byte(test.key)), newKeyHead([]byte(test.rangeEnd))}
		require.Equal(t, test.expected, keys.getPrefix(2).String(), "%q", test.key)
	}
}

func TestSampleFindsHeavyClientsAmongMoreThanItsTablesHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor, lister, watcher := NewMonitor(nil, 0), newTestClient(1, "lister"), newTestClient(2, "watcher")
		running := startList(lister, "/registry/secrets/", 7)
		var others []*Client
		for index := range 20000 {
			others = append(others, newTestClient(1000+index, "other"))
		}
		go func() {
			time.Sleep(time.Millisecond)
			for index, client := range others {
				monitor.EndCall(startList(client, fmt.Sprintf("/other/%d/", index), 100), Answered, nil)
			}
			for port := range 4 {
				monitor.EndCall(startList(newTestClient(10+port, "script"), "/registry/pods/", 100<<20), Answered, nil)
			}
			running.RecordResponse(1<<30, 9)
		}()
		report, err := monitor.SampleLoad(t.Context(), testQuery, Source{
			VisitClients: func(visit func(*Client, int64, []*Call)) {
				visit(lister, 123, []*Call{running})
				for _, client := range others {
					visit(client, 1, nil)
				}
			},
			VisitWatchLags: func(visit func(*Client, []byte, []byte, int64)) { visit(watcher, []byte("/a/b/"), nil, 5000) },
		})
		require.NoError(t, err)
		var rows []string
		for index, row := range report.Clients {
			rows = append(rows, fmt.Sprint(row.Identity, " ", row.Prefix, " ", row.Usage))
			require.Equal(t, PrefixUsage{row.Prefix, row.Usage}, report.Prefixes[index])
		}
		require.Equal(t, []string{
			"{192.0.2.1:1 name lister} /registry/secrets/ {{0 0 1073741824} 0 0 123 0}",
			"{192.0.2.1 name script} /registry/pods/ {{4 40 419430400} 4 0 0 0}",
			"{192.0.2.1:2 name watcher} /a/b/ {{0 0 0} 0 0 0 5000}",
		}, rows)
		require.Equal(t, []List{{lister.GetIdentity(), "/registry/secrets/", `\x00`, 1, 1<<30 + 7, 1<<30 + 16}}, report.Lists)
	})
}

func TestLogIsLimitedForEachKindOfLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		monitor, client := NewMonitor(slog.New(slog.NewTextHandler(&output, nil)), time.Second), newTestClient(1, "a\x1b")
		slow, closed := startList(client, "/a/", 42), startList(client, "/a/", 0)
		for range 100 {
			monitor.EndCall(startList(client, "/a/", 0), Refused, errors.New("overloaded"))
			monitor.EndCall(startList(client, "/a/", 0), Answered, nil)
		}
		monitor.EndCall(startList(client, "/a/", 0), Evicted, nil)
		time.Sleep(logInterval)
		monitor.EndCall(slow, Answered, nil)
		monitor.EndCall(closed, Closed, nil)
		monitor.EndCall(startList(client, "/a/", 0), Refused, nil)
		require.Equal(t, logBurstCount+3, strings.Count(output.String(), "\n"))
		require.Contains(t, output.String(), "suppressed_count=95")
		require.Contains(t, output.String(), "evicted a watch stream")
		require.Regexp(t, `slow list.*192.0.2.1:1 certificate_name=name user_agent=a\\x1b key=/a/ .*sent_bytes=42 .*send_duration=2s`, output.String())
	})
}

func TestStoredCountsAreExactForInterleavedAndNumerousPrefixes(t *testing.T) {
	counter := NewStoredCounter(testQuery)
	for _, key := range []string{"/a/a/1", "/a/b", "/a/b/1", "/a/b/2", "/a/c", "/a/d/1", "/a/e"} {
		counter.AddKey([]byte(key), 1000-len(key))
	}
	for index := range 1000 {
		counter.AddKey(fmt.Appendf(nil, "/b/%03d/", index), 1)
	}
	counter.AddKey([]byte("z"), 4999)
	require.Equal(t, []StoredPrefix{{"", 1, 5000}, {"/a/", 3, 3000}, {"/a/b/", 2, 2000}}, counter.GetLargestPrefixes())
}

func BenchmarkCall(b *testing.B) {
	clients := make([]*Client, 10000)
	for index := range clients {
		clients[index] = newTestClient(index, "")
	}
	request := &pb.RangeRequest{Key: []byte("/registry/pods/default/name")}
	for name, active := range map[string]*sample{"idle": nil, "sampling": {testQuery, newTable(trafficRowCount), newTable(trafficRowCount)}} {
		b.Run(name, func(b *testing.B) {
			monitor := NewMonitor(nil, time.Hour)
			monitor.sample.Store(active)
			for index := 0; b.Loop(); index++ {
				var call Call
				call.Start(clients[index%len(clients)], pb.KV_Range_FullMethodName)
				call.RecordRequest(request, 30)
				call.RecordResponse(3000, 0)
				monitor.EndCall(&call, Answered, nil)
			}
		})
	}
}
