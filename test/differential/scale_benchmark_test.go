package differential

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/tools/localcluster"
)

var (
	scaleCount       = flag.Int("scale-count", 100_000, "number of keys or leases in BenchmarkScale")
	scaleMemberCount = flag.Int("scale-member-count", 1, "number of members in BenchmarkScale")
)

// BenchmarkScale prints the time of each call at a given size, for Levee in 2 GiB and for etcd without a memory limit.
func BenchmarkScale(b *testing.B) {
	binaries := prepareBinaries(b)
	servers := map[string]localcluster.Options{
		"levee": {Command: []string{binaries.levee}, MemoryLimitBytes: 2 << 30, MemoryLimitFlag: "--memory-budget"},
		"etcd":  {Command: []string{binaries.etcd}, ExtraArguments: []string{"--quota-backend-bytes=8000000000"}},
	}
	scenarios := map[string]func(*scaleRun){
		"calls": (*scaleRun).timeCalls, "queue": (*scaleRun).timeQueue, "delete": (*scaleRun).timeDeletion, "revoke": (*scaleRun).timeRevoke, "leases": (*scaleRun).timeLeases,
	}
	for scenarioName, runScenario := range scenarios {
		for serverName, options := range servers {
			b.Run(scenarioName+"/"+serverName, func(b *testing.B) {
				options.MemberCount = *scaleMemberCount
				cluster, err := localcluster.Start(b.Context(), options)
				require.NoError(b, err)
				defer func() { require.NoError(b, cluster.Close()) }()
				client, err := clientv3.New(clientv3.Config{Endpoints: cluster.GetEndpoints()[:1], MaxCallRecvMsgSize: math.MaxInt32, Logger: zap.NewNop()})
				require.NoError(b, err)
				defer func() { _ = client.Close() }()
				runScenario(&scaleRun{Client: client, b: b, ctx: b.Context(), cluster: cluster})
			})
		}
	}
}

type scaleRun struct {
	*clientv3.Client
	b       *testing.B
	ctx     context.Context
	cluster *localcluster.Cluster
}

func dropResponse[Response any](_ Response, err error) error { return err }

func formatScaleKey(number int) string { return fmt.Sprintf("/registry/objects/%010d", number) }

func (r *scaleRun) printRow(name string, duration time.Duration) {
	fmt.Printf("%-28s %-44s %10.2f ms\n", r.b.Name(), name, duration.Seconds()*1000)
}

// timeCall prints the median of repeatCount calls.
func (r *scaleRun) timeCall(name string, repeatCount int, call func() error) {
	durations := make([]time.Duration, repeatCount)
	for index := range durations {
		startTime := time.Now()
		err := call()
		if durations[index] = time.Since(startTime); err != nil {
			r.printRow(fmt.Sprintf("%s: %v", name, err), durations[index])
			return
		}
	}
	slices.Sort(durations)
	r.printRow(name, durations[repeatCount/2])
}

func (r *scaleRun) timeOperation(name string, repeatCount int, operation clientv3.Op) {
	r.timeCall(name, repeatCount, func() error { return dropResponse(r.Do(r.ctx, operation)) })
}

func (r *scaleRun) runInParallel(count, workerCount int, run func(index int) error) error {
	var workers errgroup.Group
	var claimedCount atomic.Int64
	for range workerCount {
		workers.Go(func() (err error) {
			for next := claimedCount.Add(1); int(next) <= count && err == nil; next = claimedCount.Add(1) {
				err = run(int(next - 1))
			}
			return err
		})
	}
	return workers.Wait()
}

func (r *scaleRun) loadKeys(options ...clientv3.OpOption) {
	r.writeKeys("load", *scaleCount, func(key string) clientv3.Op { return clientv3.OpPut(key, "8 bytes.", options...) })
}

func (r *scaleRun) writeKeys(name string, keyCount int, newOperation func(key string) clientv3.Op) {
	const keysPerTxn = 100
	startTime := time.Now()
	require.NoError(r.b, r.runInParallel(keyCount/keysPerTxn, 16, func(txnIndex int) error {
		operations := make([]clientv3.Op, keysPerTxn)
		for index := range operations {
			operations[index] = newOperation(formatScaleKey(txnIndex*keysPerTxn + index))
		}
		return dropResponse(r.Txn(r.ctx).Then(operations...).Commit())
	}))
	r.printRow(name, time.Since(startTime))
}

// startProbes repeats requests for another key until stop, which prints the longest of each kind.
func (r *scaleRun) startProbes(name string) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	events := r.Watch(ctx, "probe")
	var probes sync.WaitGroup
	for kind, probe := range map[string]func() error{
		"Put":       func() error { return dropResponse(r.Put(ctx, "probe", "")) },
		"Get":       func() error { return dropResponse(r.Get(ctx, "probe")) },
		"event gap": func() error { response := <-events; return response.Err() },
	} {
		probes.Go(func() {
			var longest time.Duration
			for startTime := time.Now(); ctx.Err() == nil; {
				err := probe()
				longest = max(longest, time.Since(startTime))
				if time.Sleep(time.Millisecond); err == nil {
					startTime = time.Now()
				}
			}
			r.printRow(name+": longest "+kind, longest)
		})
	}
	return func() {
		cancel()
		probes.Wait()
	}
}

// timeWithProbes also covers the background work after call, at an assumed 5 µs a key.
func (r *scaleRun) timeWithProbes(name string, call func() error) {
	defer r.startProbes(name)()
	r.timeCall(name, 1, call)
	time.Sleep(time.Duration(*scaleCount) * 5 * time.Microsecond)
}

func (r *scaleRun) compactHistory(options ...clientv3.CompactOption) error {
	response, err := r.Put(r.ctx, "probe", "")
	if err != nil {
		return err
	}
	return dropResponse(r.Compact(r.ctx, response.Header.Revision, options...))
}

func (r *scaleRun) timeRestart() {
	member := r.cluster.GetMembers()[0]
	require.NoError(r.b, member.Kill())
	r.timeCall("restart after SIGKILL", 1, func() error {
		require.NoError(r.b, member.Start())
		return r.cluster.WaitUntilReady(r.ctx)
	})
}

func (r *scaleRun) timeNewMember() (added *localcluster.Member) {
	added, err := r.cluster.AddMember(r.ctx, true)
	require.NoError(r.b, err)
	r.timeCall("new member", 1, func() error {
		require.NoError(r.b, r.cluster.PromoteMember(r.ctx, added))
		return r.cluster.WaitUntilReady(r.ctx)
	})
	return added
}

func (r *scaleRun) timeCalls() {
	r.loadKeys()
	key, prefix, endpoint := formatScaleKey(*scaleCount/2), "/registry/", r.Endpoints()[0]
	timeRange := func(name string, options ...clientv3.OpOption) {
		operation := clientv3.OpGet(prefix, append(options, clientv3.WithPrefix())...)
		r.timeOperation("Range "+name, 1, operation)
		r.timeOperation("Range "+name+", repeated", 1, operation)
	}
	lease, err := r.Grant(r.ctx, 3600)
	require.NoError(r.b, err)
	r.timeOperation("Put", 51, clientv3.OpPut(key, "value", clientv3.WithLease(lease.ID)))
	r.timeOperation("Get", 51, clientv3.OpGet(key))
	r.timeOperation("Txn", 51, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "=", "value")}, []clientv3.Op{clientv3.OpPut("probe", "")}, nil))
	r.timeOperation("DeleteRange of no key", 51, clientv3.OpDelete(key+"/", clientv3.WithPrefix()))
	r.timeOperation("DeleteRange of 1,000", 1, clientv3.OpDelete(formatScaleKey(1000), clientv3.WithRange(formatScaleKey(2000))))
	timeRange("limit 500", clientv3.WithLimit(500))
	timeRange("count", clientv3.WithCountOnly())
	timeRange("last key", clientv3.WithLastKey()...)
	timeRange("first created", clientv3.WithFirstCreate()...)
	timeRange("min_mod_revision", clientv3.WithMinModRev(lease.Revision))
	timeRange("keys", clientv3.WithKeysOnly())
	r.timeOperation("Txn with a range compare", 1, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(prefix).WithPrefix(), ">", 0)}, nil, nil))
	r.timeCall("Watch of one key from revision 1", 1, func() error { response := <-r.Watch(r.ctx, key, clientv3.WithRev(1)); return response.Err() })
	r.timeCall("LeaseGrant", 51, func() error { return dropResponse(r.Grant(r.ctx, 3600)) })
	r.timeCall("LeaseKeepAlive", 51, func() error { return dropResponse(r.KeepAliveOnce(r.ctx, lease.ID)) })
	r.timeCall("LeaseTimeToLive", 51, func() error { return dropResponse(r.TimeToLive(r.ctx, lease.ID, clientv3.WithAttachedKeys())) })
	require.NoError(r.b, r.runInParallel(20_000, 256, func(index int) error {
		return dropResponse(r.Put(r.ctx, "leased"+formatScaleKey(index), "", clientv3.WithLease(lease.ID)))
	}))
	r.timeCall("LeaseTimeToLive of 20,000", 3, func() error { return dropResponse(r.TimeToLive(r.ctx, lease.ID, clientv3.WithAttachedKeys())) })
	r.timeCall("LeaseLeases", 51, func() error { return dropResponse(r.Leases(r.ctx)) })
	r.timeCall("LeaseRevoke of 20,000", 1, func() error { return dropResponse(r.Revoke(r.ctx, lease.ID)) })
	r.timeCall("Status", 51, func() error { return dropResponse(r.Status(r.ctx, endpoint)) })
	r.timeCall("MemberList", 51, func() error { return dropResponse(r.MemberList(r.ctx)) })
	r.timeCall("Alarm", 51, func() error { return dropResponse(r.AlarmList(r.ctx)) })
	r.timeCall("HashKV", 1, func() error { return dropResponse(r.HashKV(r.ctx, endpoint, 0)) })
	r.timeCall("Snapshot", 1, func() error {
		response, err := r.SnapshotWithVersion(r.ctx)
		require.NoError(r.b, err)
		return dropResponse(io.Copy(io.Discard, response.Snapshot))
	})
	r.timeCall("physical Compact", 1, func() error { return r.compactHistory(clientv3.WithCompactPhysical()) })
	r.timeCall("Defragment", 1, func() error { return dropResponse(r.Defragment(r.ctx, endpoint)) })
	r.timeRestart()
	added := r.timeNewMember()
	r.timeCall("MoveLeader", 1, func() error { return r.cluster.MoveLeader(r.ctx, added) })
}

func (r *scaleRun) timeDeletion() {
	r.loadKeys()
	r.timeWithProbes("DeleteRange", func() error {
		response, err := r.Delete(r.ctx, formatScaleKey(0), clientv3.WithRange(formatScaleKey(*scaleCount-100)))
		if err == nil {
			require.EqualValues(r.b, *scaleCount-100, response.Deleted)
		}
		return err
	})
	r.timeFirstKey()
}

// timeQueue deletes the same keys as timeDeletion, one by one.
func (r *scaleRun) timeQueue() {
	r.loadKeys()
	r.writeKeys("deletes", *scaleCount-100, func(key string) clientv3.Op { return clientv3.OpDelete(key) })
	r.timeFirstKey()
}

func (r *scaleRun) timeFirstKey() {
	readFirstKey := func() error {
		response, err := r.Get(r.ctx, "/registry/", clientv3.WithFirstKey()...)
		if err == nil {
			require.Equal(r.b, formatScaleKey(*scaleCount-100), string(response.Kvs[0].Key))
		}
		return err
	}
	r.timeCall("first key", 1, readFirstKey)
	r.timeCall("first key, repeated", 5, readFirstKey)
	defer r.startProbes("compaction")()
	require.NoError(r.b, r.compactHistory())
	compactionTime := time.Now()
	for _, delay := range []time.Duration{time.Second, 3 * time.Second, 10 * time.Second} {
		time.Sleep(time.Until(compactionTime.Add(delay)))
		r.timeCall(fmt.Sprintf("first key, %s after compaction", delay), 1, readFirstKey)
	}
}

func (r *scaleRun) timeRevoke() {
	lease, err := r.Grant(r.ctx, 3600)
	require.NoError(r.b, err)
	r.loadKeys(clientv3.WithLease(lease.ID))
	r.timeCall("LeaseTimeToLive", 1, func() error { return dropResponse(r.TimeToLive(r.ctx, lease.ID, clientv3.WithAttachedKeys())) })
	r.timeWithProbes("LeaseRevoke", func() error { return dropResponse(r.Revoke(r.ctx, lease.ID)) })
	remaining, err := r.Get(r.ctx, "/registry/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(r.b, err)
	require.Zero(r.b, remaining.Count)
}

func (r *scaleRun) timeLeases() {
	// The leases outlast their grants and the checks. The change of leader then makes all of them expire at once.
	ttl := 15*time.Second + time.Duration(*scaleCount)*60*time.Microsecond
	r.timeCall("all grants", 1, func() error {
		return r.runInParallel(*scaleCount, 512, func(int) error { return dropResponse(r.Grant(r.ctx, int64(ttl.Seconds()))) })
	})
	r.timeRestart()
	added := r.timeNewMember()
	r.timeWithProbes("MoveLeader", func() error { return r.cluster.MoveLeader(r.ctx, added) })
	r.SetEndpoints(added.ClientURL)
	countLeases := func() int {
		response, err := r.Leases(r.ctx)
		require.NoError(r.b, err)
		return len(response.Leases)
	}
	r.timeWithProbes("LeaseLeases", func() error { require.Equal(r.b, *scaleCount, countLeases()); return nil })
	usage, err := added.GetUsage()
	require.NoError(r.b, err)
	r.b.ReportMetric(float64(usage.AnonymousBytes>>20), "leader-MiB")
	defer r.startProbes("expiry")()
	waitForFewerLeases := func(count int) error {
		for countLeases() >= count {
			time.Sleep(2 * time.Second)
		}
		return r.ctx.Err()
	}
	require.NoError(r.b, waitForFewerLeases(*scaleCount))
	r.timeCall("expiry of all", 1, func() error { return waitForFewerLeases(1) })
}
