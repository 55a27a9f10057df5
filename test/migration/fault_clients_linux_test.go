package migration

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/wait"
)

const (
	lockTTLSeconds = 3
	lockTTL        = lockTTLSeconds * time.Second
	// callInterval separates the calls of each lock holder and each reader.
	callInterval = 400 * time.Millisecond
	// targetClientName has only the target's endpoints. It competes with a client that has only the source's, and never unlocks.
	targetClientName = "target"
)

// faultClients adds lock holders and readers to a workload. They bypass the proxies, so they also reach a member that is partitioned.
type faultClients struct {
	*workload
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// workload.mutex protects the fields below.
	holds []*lockHold
	reads []prefixRead
	// standbyRevision is the highest at which the target has answered a serializable read.
	standbyRevision int64
}

// startFaultClients requires a target that follows.
func startFaultClients(t *testing.T, sourceEndpoints, targetEndpoints []string, l login, isEtcdSource bool) *faultClients {
	var etcdEndpoints []string
	if isEtcdSource {
		etcdEndpoints = sourceEndpoints
	}
	allEndpoints := slices.Concat(sourceEndpoints, targetEndpoints)
	c := &faultClients{workload: startWorkload(t, allEndpoints,
		workloadOptions{writerCount: 3, valueSizeBytes: 100, writeInterval: 100 * time.Millisecond, writeTimeout: time.Second, renewedTTLSeconds: 600, login: l, etcdEndpoints: etcdEndpoints})}
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(t.Context())
	t.Cleanup(c.goroutines.Wait)
	for _, holder := range []struct {
		name, key   string
		endpoints   []string
		maxDuration time.Duration
	}{
		{"source", "switched", sourceEndpoints, time.Hour}, {targetClientName, "switched", targetEndpoints, time.Hour},
		{"both-1", "retained", allEndpoints, time.Hour}, {"both-2", "retained", allEndpoints, time.Hour},
		{"both-3", "alternating", allEndpoints, time.Second}, {"both-4", "alternating", allEndpoints, time.Second},
	} {
		client := newClient(t, l.getConfig(holder.endpoints))
		c.goroutines.Go(func() {
			for wait.SleepFor(ctx, callInterval) == nil {
				c.tryLock(ctx, client, &lockHold{key: workloadPrefix + "lock/" + holder.key, clientName: holder.name}, holder.maxDuration)
			}
		})
	}
	for _, endpoint := range allEndpoints {
		client, isTarget := newClient(t, clientv3.Config{Endpoints: []string{endpoint}, MaxUnaryRetries: 1}), slices.Contains(targetEndpoints, endpoint)
		if anonymous := client; l.user != "" {
			// A login on a standby needs retries.
			client = newClient(t, l.getConfig([]string{endpoint}))
			c.goroutines.Go(func() { c.readWithoutLogin(ctx, anonymous) })
		}
		c.goroutines.Go(func() {
			for wait.SleepFor(ctx, callInterval) == nil {
				c.readPrefix(ctx, client, isTarget)
			}
		})
	}
	return c
}

// tryLock records hold if it gets the lock, and returns after maxDuration or once the lease may have expired.
func (c *faultClients) tryLock(ctx context.Context, client *clientv3.Client, hold *lockHold, maxDuration time.Duration) {
	expiryTime := time.Now().Add(lockTTL)
	lockContext, cancel := context.WithDeadline(ctx, expiryTime)
	defer cancel()
	if current, err := client.Get(lockContext, hold.key); err != nil || current.Count > 0 {
		return
	}
	grant, err := client.Grant(lockContext, lockTTLSeconds)
	if err != nil {
		return
	}
	response, err := client.Txn(lockContext).If(clientv3.Compare(clientv3.CreateRevision(hold.key), "=", 0)).
		Then(clientv3.OpPut(hold.key, hold.clientName, clientv3.WithLease(grant.ID))).Commit()
	if hold.startTime = time.Now(); err != nil || !response.Succeeded || !hold.startTime.Before(expiryTime) {
		return
	}
	c.mutex.Lock()
	c.holds = append(c.holds, hold)
	c.mutex.Unlock()
	holdContext, cancel := context.WithTimeout(ctx, maxDuration)
	defer cancel()
	if hold.endTime = renewLease(holdContext, client, grant.ID, expiryTime); time.Now().Before(hold.endTime) {
		hold.endTime = time.Now()
	}
	unlockContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = client.Revoke(unlockContext, grant.ID) // After a failure, the lease expires.
}

// renewLease returns the time until which the lease cannot expire, once that has passed or ctx has ended.
// It keeps its stream, because a stopping etcd serves only the streams that are open.
func renewLease(ctx context.Context, client *clientv3.Client, id clientv3.LeaseID, expiryTime time.Time) time.Time {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	expiry := time.AfterFunc(time.Until(expiryTime), cancel)
	defer expiry.Stop()
	for ; ctx.Err() == nil; _ = wait.SleepFor(ctx, callInterval) {
		stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
		for ; err == nil; err = wait.SleepFor(ctx, callInterval) {
			sendTime := time.Now()
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}) // Recv reports a failed stream.
			if response, err := stream.Recv(); err != nil || response.TTL <= 0 || time.Now().After(expiryTime) {
				break
			}
			expiryTime = sendTime.Add(lockTTL)
			expiry.Reset(time.Until(expiryTime))
		}
	}
	return expiryTime
}

// readPrefix makes a serializable read of the target, which a standby answers, or a linearizable one of the source.
func (c *faultClients) readPrefix(ctx context.Context, client *clientv3.Client, isTarget bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	read, options := prefixRead{endpoint: client.Endpoints()[0]}, []clientv3.OpOption{clientv3.WithPrefix()}
	if isTarget {
		options = append(options, clientv3.WithSerializable())
	} else {
		read.minRevision = c.getWatchedRevision()
	}
	response, err := client.Get(ctx, workloadPrefix, options...)
	if err != nil {
		return
	}
	read.revision, read.valueHashes = response.Header.Revision, hashValues(response)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reads = append(c.reads, read); isTarget {
		c.standbyRevision = max(c.standbyRevision, read.revision)
	}
}

func (c *faultClients) getWatchedRevision() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastWatchedRevision
}

func (c *faultClients) getStandbyRevision() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.standbyRevision
}

func (c *faultClients) hasHeldLock(clientName string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.holds, func(hold *lockHold) bool { return hold.clientName == clientName })
}

// stopAndCheck requires a target that serves.
func (c *faultClients) stopAndCheck(targetEndpoints []string) {
	c.cancel()
	c.goroutines.Wait()
	record := clientRecord{reads: c.reads}
	for _, hold := range c.holds {
		record.holds = append(record.holds, *hold)
	}
	// A source that still answers can keep the watcher, so these checks precede the wait for it.
	require.NoError(c.t, errors.Join(record.checkHolds(), record.checkReadRevisions()))
	c.client.SetEndpoints(targetEndpoints...)
	c.stopAndVerify()
	c.mutex.Lock()
	record.acknowledged, record.watched = c.acknowledged, maps.Clone(c.watched)
	c.mutex.Unlock()
	c.t.Logf("recorded %d writes, %d holds and %d reads", len(record.acknowledged), len(record.holds), len(record.reads))
	require.NoError(c.t, record.checkPromises())
	record.requireDetectionOfDefects(c.t)
}
