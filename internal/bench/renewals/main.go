// Command renewals counts the leases that a clientv3 connection loses while it carries other load.
// It starts one member of Levee or etcd for one scenario. journal/input-pacing.md has the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/client"
	"levee.example/levee/internal/tools/localcluster"
)

const runTimeout = 2 * time.Minute

func main() {
	names := slices.Sorted(maps.Keys(scenarios))
	serverCommand := flag.String("server", "bin/levee serve --memory-budget=2GiB", "the command of Levee or etcd")
	name := flag.String("scenario", "", fmt.Sprint("one of ", names))
	usesLeveeClient := flag.Bool("levee-client", false, "use package client instead of clientv3")
	port := flag.Int("port", 0, "the member's client port, which its peer port follows; 0 selects free ports")
	flag.Parse()
	selected, isKnown := scenarios[*name]
	if !isKnown {
		fmt.Fprintf(os.Stderr, "-scenario %q is not one of %v\n", *name, names)
		os.Exit(2)
	}
	summary, err := runScenario(selected, localcluster.Options{Command: strings.Fields(*serverCommand), MemberCount: 1, FirstClientPort: *port}, *usesLeveeClient)
	if err != nil {
		fmt.Fprintf(os.Stderr, "scenario %s: %v\n", *name, err)
		os.Exit(1)
	}
	fmt.Println(*name, summary)
}

func runScenario(selected scenario, options localcluster.Options, usesLeveeClient bool) (summary string, err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	load := &workload{member: cluster.GetMembers()[0]}
	address := strings.TrimPrefix(load.member.ClientURL, "http://")
	if selected.startProxy != nil {
		var stopProxy func()
		if address, stopProxy, err = selected.startProxy(ctx, address); err != nil {
			return "", err
		}
		defer stopProxy()
	}
	connection, closeClient, err := openClient(address, usesLeveeClient)
	if err != nil {
		return "", err
	}
	defer func() { _ = closeClient() }()
	load.client = connection
	lostCount, err := keepLeasesAlive(ctx, connection, selected.leaseCount, selected.ttlSeconds)
	if err != nil {
		return "", err
	}
	if err := errors.Join(selected.applyLoad(ctx, load), ctx.Err()); err != nil {
		return "", err
	}
	return fmt.Sprintf("leases=%d lost=%d calls_succeeded=%d calls_failed=%d",
		selected.leaseCount, lostCount.Load(), load.successCount.Load(), load.failureCount.Load()), nil
}

func openClient(address string, usesLeveeClient bool) (_ *clientv3.Client, closeClient func() error, _ error) {
	config := clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()}
	if !usesLeveeClient {
		opened, err := clientv3.New(config)
		return opened, opened.Close, err
	}
	opened, err := client.New(client.Config{Config: config})
	if err != nil {
		return nil, nil, err
	}
	return opened.Client, opened.Close, nil
}

// keepLeasesAlive grants and renews leases. lostCount counts those that have expired, or that clientv3 has stopped renewing.
func keepLeasesAlive(ctx context.Context, leases clientv3.Lease, leaseCount int, ttlSeconds int64) (lostCount *atomic.Int64, _ error) {
	lostCount = new(atomic.Int64)
	var grants errgroup.Group
	grants.SetLimit(64)
	for range leaseCount {
		grants.Go(func() error {
			granted, err := leases.Grant(ctx, ttlSeconds)
			if err != nil {
				return err
			}
			responses, err := leases.KeepAlive(ctx, granted.ID)
			if err != nil {
				return err
			}
			<-responses
			go func() {
				for isOpen := true; isOpen; {
					_, isOpen = <-responses
				}
				lostCount.Add(1)
			}()
			return nil
		})
	}
	return lostCount, grants.Wait()
}
