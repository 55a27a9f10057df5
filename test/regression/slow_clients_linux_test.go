package regression

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
)

// Nobody else needs the memory, so a client that stops reading keeps its connection and its response.
func TestPausedClientOfAnIdleMemberResumes(t *testing.T) {
	const keyCount = 3000
	f := startMember(t, chooseSize(128, 2048), "--list-stall-timeout=1s")
	f.putKeys("/k/", keyCount, 3000, 100)
	link := f.startProxy(rate.Inf)
	client := pb.NewKVClient(f.newConnection(link.address))
	_, err := client.Range(t.Context(), &pb.RangeRequest{Key: []byte("connect")})
	require.NoError(t, err)
	link.isPaused.Store(true)
	result := make(chan int, 1)
	go func() {
		response, _ := client.Range(t.Context(), &pb.RangeRequest{Key: []byte("/k/"), RangeEnd: []byte("/k0")})
		result <- len(response.GetKvs())
	}()
	f.requireWithinBudget(3 * time.Second)
	link.isPaused.Store(false)
	require.Equal(t, keyCount, <-result)
	require.Zero(t, f.getMetric("levee_stalled_connections_closed_total"))
}
