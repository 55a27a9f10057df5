// Package availability measures what stock clients with all endpoints see of one fault in a cluster of five members.
package availability

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	// ClientCount clients each start a Put at every writeInterval, renew one lease, and watch the key of their writes.
	ClientCount     = 20
	writeInterval   = 40 * time.Millisecond
	writeTimeout    = 2 * time.Second
	leaseTTLSeconds = 5
	leasePrefix     = "/availability/leases/"

	memberCount       = 5
	memoryBudgetBytes = 512 << 20
	warmUpDuration    = time.Second
	faultDuration     = 10 * time.Second
)

// Options selects the server. Its fields are those of testbed.Options.
type Options struct {
	Command []string
	IsEtcd  bool
}

// MeasureFault starts a cluster in a temporary directory, and injects one fault under load.
func MeasureFault(ctx context.Context, options Options, faultName string) (_ Result, err error) {
	index := slices.Index(ListFaultNames(), faultName)
	if index < 0 {
		return Result{}, fmt.Errorf("unknown fault %q, expected one of %q", faultName, ListFaultNames())
	}
	directory, err := os.MkdirTemp("", "levee-availability-")
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	c := &cluster{options: options}
	c.Testbed, err = testbed.Start(ctx, testbed.Options{
		Command: options.Command, IsEtcd: options.IsEtcd, MemberCount: memberCount, Directory: directory, MemoryBudgetBytes: memoryBudgetBytes,
		// These are the defaults of both servers, which the testbed would shorten.
		Arguments: []string{"--heartbeat-interval=100", "--election-timeout=1000"},
	})
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if c.leader, err = c.FindLeader(ctx); err != nil {
		return Result{}, err
	}
	c.followers = slices.DeleteFunc(c.GetMembers(), func(member *localcluster.Member) bool { return member == c.leader })
	chosen := listFaults()[index]
	if chosen.deadVoterCount > 0 {
		if err := errors.Join(c.KillMembers(c.followers[:chosen.deadVoterCount]...), wait.SleepFor(ctx, longOutage)); err != nil {
			return Result{}, err
		}
	}
	return c.injectUnderLoad(ctx, chosen)
}

func (c *cluster) injectUnderLoad(ctx context.Context, chosen fault) (Result, error) {
	var writers sync.WaitGroup
	var log writeLog
	var lastEventTimes [ClientCount]time.Time
	loadContext, stopLoad := context.WithCancel(ctx)
	defer writers.Wait()
	defer stopLoad()
	for index := range ClientCount {
		client, err := clientv3.New(clientv3.Config{Endpoints: c.GetEndpoints(), Logger: zap.NewNop()})
		if err != nil {
			return Result{}, err
		}
		defer func() { _ = client.Close() }()
		if err := startRenewals(ctx, client, fmt.Sprint(leasePrefix, index)); err != nil {
			return Result{}, err
		}
		key := fmt.Sprint("/availability/writes/", index)
		writers.Go(func() {
			for response := range client.Watch(loadContext, key) {
				if len(response.Events) > 0 {
					lastEventTimes[index] = time.Now()
				}
			}
		})
		writers.Go(func() {
			for wait.SleepFor(loadContext, writeInterval) == nil {
				writers.Go(func() { log.recordPut(ctx, client, key) })
			}
		})
	}
	if err := wait.SleepFor(ctx, warmUpDuration); err != nil {
		return Result{}, err
	}
	faultTime := time.Now()
	if err := errors.Join(chosen.inject(ctx, c), wait.SleepFor(ctx, faultDuration-time.Since(faultTime))); err != nil {
		return Result{}, err
	}
	stopLoad()
	writers.Wait()
	result := log.summarizeWrites(faultTime, faultTime.Add(faultDuration))
	for _, lastEventTime := range lastEventTimes {
		if lastEventTime.Before(faultTime.Add(faultDuration - GracePeriod)) {
			result.SilentWatchCount++
		}
	}
	leaseCount, err := countLeasedKeys(ctx, c.followers[len(c.followers)-1].ClientURL)
	result.ExpiredLeaseCount = ClientCount - leaseCount
	return result, err
}

func startRenewals(ctx context.Context, client *clientv3.Client, key string) error {
	callContext, cancel := context.WithTimeout(ctx, faultDuration)
	defer cancel()
	lease, err := client.Grant(callContext, leaseTTLSeconds)
	if err != nil {
		return fmt.Errorf("grant a lease: %w", err)
	}
	if _, err := client.Put(callContext, key, "", clientv3.WithLease(lease.ID)); err != nil {
		return fmt.Errorf("put %q: %w", key, err)
	}
	_, err = client.KeepAlive(ctx, lease.ID)
	return err
}

func countLeasedKeys(ctx context.Context, endpoint string) (int, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()})
	if err != nil {
		return 0, err
	}
	defer func() { _ = client.Close() }()
	ctx, cancel := context.WithTimeout(ctx, faultDuration)
	defer cancel()
	response, err := client.Get(ctx, leasePrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return 0, fmt.Errorf("count the leased keys at %s, which has no fault: %w", endpoint, err)
	}
	return int(response.Count), nil
}
