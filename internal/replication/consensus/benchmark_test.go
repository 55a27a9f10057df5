package consensus

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/raftlog"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRequests runs closed-loop clients on five members in one process, with
// real sockets and logs in the temporary directory. CPU time is per member.
func BenchmarkRequests(b *testing.B) {
	c := newTestCluster(b)
	c.logOptions = raftlog.Options{CacheSizeBytes: 32 << 20}
	c.newFileSystem = c.newRealFileSystem
	c.configure = func(o *Options) { o.HeartbeatInterval, o.ElectionTimeout, o.MemoryBytes = 0, 0, 0 }
	c.startFounders(5)
	leader, followers := c.getRoles()
	data := make([]byte, 600)
	operations := []struct {
		name string
		run  func(*Node) error
	}{
		{"write", func(n *Node) error { _, err := n.Propose(context.Background(), data); return err }},
		{"read", func(n *Node) error { return n.WaitLinearizable(context.Background()) }},
	}
	loads := []struct {
		name        string
		clientCount int
		targets     []*testMember
	}{
		{"leader", 1, []*testMember{leader}}, {"follower", 1, followers[:1]},
		{"all", 5, c.members}, {"all", 20, c.members}, {"all", 100, c.members}, {"all", 1000, c.members},
	}
	for _, operation := range operations {
		for _, load := range loads {
			b.Run(fmt.Sprintf("%s/%s/clients=%d", operation.name, load.name, load.clientCount), func(b *testing.B) {
				startIndex, startCPUTime := leader.GetStatus().LastIndex, getProcessCPUTime(b)
				var started atomic.Int64
				var group sync.WaitGroup
				for i := range load.clientCount {
					group.Go(func() {
						for started.Add(1) <= int64(b.N) {
							if err := operation.run(load.targets[i%len(load.targets)].Node); err != nil {
								b.Error(err)
							}
						}
					})
				}
				group.Wait()
				b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/float64(b.N*len(c.members)), "cpu-ns/op")
				b.ReportMetric(float64(leader.GetStatus().LastIndex-startIndex)/b.Elapsed().Seconds(), "entries/s")
			})
		}
	}
}
