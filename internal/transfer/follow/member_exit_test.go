package follow

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
)

// etcd 3.5 does not exit while a connection to its peer listener has sent nothing.
func TestPeerMonitorSendsARequestOnEachConnection(t *testing.T) {
	t.Parallel()
	requested := wait.NewSignal()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("X-Etcd-Cluster-ID", "0")
		if request.URL.Path != "/members" {
			requested.Notify()
		}
	}))
	defer server.Close()
	monitor := &memberMonitor{source: &source{connection: &connection{}}, members: []*pb.Member{{ID: 1, PeerURLs: []string{server.URL}}}, changed: wait.NewSignal()}
	t.Cleanup(monitor.goroutines.Wait)
	monitor.startPeerMonitors(t.Context(), nil)
	for range 2 {
		select {
		case <-requested:
		case <-time.After(time.Minute):
			require.FailNow(t, "the monitor's connections are silent")
		}
	}
}

func TestPeerMonitorOmitsTheTargetsListener(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	for expectedCount, targetPeerURLs := range [][]string{{server.URL}, nil} {
		monitor := &memberMonitor{source: &source{connection: &connection{}}, members: []*pb.Member{{ID: 1, PeerURLs: []string{server.URL}}}, changed: wait.NewSignal()}
		t.Cleanup(monitor.goroutines.Wait)
		monitor.startPeerMonitors(t.Context(), targetPeerURLs)
		require.Len(t, monitor.peerListeners, expectedCount)
	}
}
