package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

const (
	// probeInterval is the mean time between a list's comparisons of two members.
	probeInterval = 2 * time.Second
	probeTimeout  = 2 * time.Second
	// minGainFactor keeps the lists of an evenly loaded cluster on their members, where they share reads.
	minGainFactor       = 2
	silenceGrowthFactor = 4
)

// moveError ends an attempt that is to continue on endpoint at once.
type moveError struct{ endpoint string }

func (e moveError) Error() string { return "the list moves to " + e.endpoint }

// A balancer finds a member on which one list would be faster. The list's rate alone does not
// tell, because in a storm every member is slow. But a slow member keeps its lists for longer.
type balancer struct {
	client    *Client
	probedKey string
	// listCount is the last known count of the list's member. A probe can time out behind the list's own data.
	listCount atomic.Int64
	// The list's goroutine writes receivedBytes and isViewBusy.
	receivedBytes atomic.Int64
	isViewBusy    atomic.Bool
	// previousRates has the bytes per second of each endpoint that the list has moved from.
	previousRates map[string]float64
	// minSilence is how long a member may complete no chunk before it counts as unresponsive. It grows
	// with each attempt that completes none, because on a slow link a chunk takes as long from every member.
	minSilence time.Duration
}

// A comparison holds what is known about a list's member and a candidate. listCount includes the list itself.
type comparison struct {
	listCount, candidateListCount int
	// isUnresponsive means that the list's member neither sent data nor answered the probe.
	isUnresponsive bool
	// candidateBytesPerSecond is valid if hasLeftCandidate.
	hasLeftCandidate                        bool
	bytesPerSecond, candidateBytesPerSecond float64
}

// shouldMove lets a list that is alone try each idle member once, which finds a faster network path.
func (c comparison) shouldMove() bool {
	isKnownSlow := c.hasLeftCandidate && c.candidateBytesPerSecond <= minGainFactor*c.bytesPerSecond
	return c.isUnresponsive || minGainFactor*c.candidateListCount < c.listCount && !isKnownSlow
}

// waitForBetterEndpoint returns "" if ctx ends first, or if the server is not Levee.
func (b *balancer) waitForBetterEndpoint(ctx context.Context, endpoint string) string {
	startTime, startBytes := time.Now(), b.receivedBytes.Load()
	chunkTime, previousBytes := startTime, startBytes
	for candidate := endpoint; ; {
		if receivedBytes := b.receivedBytes.Load(); receivedBytes != previousBytes {
			chunkTime, previousBytes = time.Now(), receivedBytes
		}
		if !waitForNextProbe(ctx) {
			return ""
		}
		if candidate = b.client.getOtherEndpoint(candidate, endpoint); candidate == endpoint || b.isViewBusy.Load() {
			continue
		}
		var compared comparison
		var err error
		if compared.candidateListCount, err = b.fetchListCount(ctx, candidate); errors.Is(err, errors.ErrUnsupported) {
			return ""
		} else if err != nil {
			continue
		}
		listCount, err := b.fetchListCount(ctx, endpoint)
		if err == nil {
			b.listCount.Store(int64(listCount))
		}
		compared.listCount = int(b.listCount.Load())
		compared.isUnresponsive = err != nil && b.receivedBytes.Load() == previousBytes && time.Since(chunkTime) >= b.minSilence
		compared.bytesPerSecond = float64(b.receivedBytes.Load()-startBytes) / time.Since(startTime).Seconds()
		compared.candidateBytesPerSecond, compared.hasLeftCandidate = b.previousRates[candidate]
		if compared.shouldMove() && ctx.Err() == nil {
			if b.previousRates == nil {
				b.previousRates = map[string]float64{}
			}
			b.previousRates[endpoint] = compared.bytesPerSecond
			if b.receivedBytes.Load() == startBytes {
				b.minSilence = silenceGrowthFactor * time.Since(startTime)
			}
			return candidate
		}
	}
}

// waitForNextProbe returns false if ctx ends first.
func waitForNextProbe(ctx context.Context) bool {
	select {
	case <-time.After(probeInterval/2 + rand.N(probeInterval)):
		return true
	case <-ctx.Done():
		return false
	}
}

// fetchListCount makes a linearizable read, so it fails on a member that could not continue a list.
func (b *balancer) fetchListCount(ctx context.Context, endpoint string) (listCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err = b.client.callMember(ctx, endpoint, func(ctx context.Context, connection *grpc.ClientConn) error {
		_, info, err := b.client.openRangeStream(ctx, connection, &pb.RangeRequest{Key: []byte(b.probedKey), CountOnly: true})
		if err != nil {
			return err
		} else if info == nil {
			return errors.ErrUnsupported
		}
		listCount = info.otherListCount
		return nil
	})
	return listCount, err
}
