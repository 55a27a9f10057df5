package verify_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/bench/verify"
	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/bench/verify/verifytest"
)

const leaseNeverExpires = "lease never expires"

// plantedDefect makes a correct server break a promise.
type plantedDefect struct {
	name    string
	promise check.Promise
	// plant reports whether it changed the exchange.
	plant func(*exchange) bool
}

func getWriteDefects() []plantedDefect {
	return []plantedDefect{
		{"acknowledged write is lost", check.Durability, func(e *exchange) bool {
			put := getMessage[*pb.PutRequest](e)
			if put != nil {
				put.Key = []byte("/elsewhere")
			}
			return put != nil
		}},
		{"write is applied twice", check.Durability, func(e *exchange) bool {
			put := getMessage[*pb.PutRequest](e)
			if put == nil {
				return false
			}
			_, err := pb.NewKVClient(e.server).Put(e.ctx, put)
			return err == nil
		}},
		{"refused write is applied", check.Durability, func(e *exchange) bool {
			return getMessage[*pb.PutResponse](e) != nil && endCall(e, rpctypes.ErrGRPCRequestTooManyRequests)
		}},
		{"refusal is not retryable", check.RetryableErrors, func(e *exchange) bool {
			return getMessage[*pb.TxnResponse](e) != nil && endCall(e, status.Error(codes.Internal, "out of memory"))
		}},
		{"lease expires early", check.LeaseLifetime, func(e *exchange) bool {
			grant := getMessage[*pb.LeaseGrantResponse](e)
			if grant != nil {
				grant.TTL *= 100
			}
			return grant != nil
		}},
		{leaseNeverExpires, check.LeaseLifetime, func(e *exchange) bool {
			grant := getMessage[*pb.LeaseGrantRequest](e)
			if grant != nil {
				grant.TTL *= 1000
			}
			return grant != nil
		}},
	}
}

func getReadDefects() []plantedDefect {
	cachedResponses, cachedVersions := map[string]*pb.RangeResponse{}, map[string]*mvccpb.KeyValue{}
	return []plantedDefect{
		{"read is stale", check.Linearizability, func(e *exchange) bool {
			response := getMessage[*pb.RangeResponse](e)
			if response == nil || len(e.request.(*pb.RangeRequest).RangeEnd) > 0 {
				return false
			}
			key := string(e.request.(*pb.RangeRequest).Key)
			cached := cachedResponses[key]
			if cachedResponses[key] = response; cached != nil {
				e.messages[0] = cached
			}
			return cached != nil
		}},
		{"stream mixes revisions", check.RangeConsistency, func(e *exchange) bool {
			keyValues := getMessage[*pb.RangeStreamResponse](e).GetRangeResponse().GetKvs()
			for i, keyValue := range keyValues {
				if cached := cachedVersions[string(keyValue.Key)]; cached != nil && cached.ModRevision != keyValue.ModRevision {
					keyValues[i] = cached
					return true
				}
				cachedVersions[string(keyValue.Key)] = keyValue
			}
			return false
		}},
		{"compaction ends a stream silently", check.RangeConsistency, func(e *exchange) bool {
			return e.method == pb.KV_RangeStream_FullMethodName && errors.Is(e.err, rpctypes.ErrGRPCCompacted) && endCall(e, io.EOF)
		}},
		{"members differ", check.Convergence, func(e *exchange) bool {
			hash := getMessage[*pb.HashKVResponse](e)
			if hash != nil {
				hash.Hash++
			}
			return hash != nil
		}},
	}
}

func getWatchDefects() []plantedDefect {
	// getEvents skips the observer, whose watch has the ID 0.
	getEvents := func(e *exchange) []*mvccpb.Event {
		if response := getMessage[*pb.WatchResponse](e); response.GetWatchId() > 0 && !response.Fragment {
			return response.Events
		}
		return nil
	}
	return []plantedDefect{
		{"watch has a gap", check.WatchDelivery, func(e *exchange) bool { return len(getEvents(e)) > 0 && replaceMessages(e) }},
		{"watch has a duplicate", check.WatchDelivery, func(e *exchange) bool {
			return len(getEvents(e)) > 0 && replaceMessages(e, e.messages[0], e.messages[0])
		}},
		{"watch splits a revision", check.WatchDelivery, func(e *exchange) bool {
			events, watchID := getEvents(e), getMessage[*pb.WatchResponse](e).GetWatchId()
			return len(events) > 1 && events[0].Kv.ModRevision == events[1].Kv.ModRevision &&
				replaceMessages(e, &pb.WatchResponse{WatchId: watchID, Events: events[:1]}, &pb.WatchResponse{WatchId: watchID, Events: events[1:]})
		}},
		{"progress precedes its events", check.WatchDelivery, func(e *exchange) bool {
			events := getEvents(e)
			return len(events) > 0 && replaceMessages(e, &pb.WatchResponse{WatchId: -1, Header: &pb.ResponseHeader{Revision: events[0].Kv.ModRevision}}, e.messages[0])
		}},
		{"eviction names an undelivered revision", check.WatchEviction, func(e *exchange) bool {
			revision, isPresent := history.ParseLastDeliveredRevision(status.Convert(e.err).Message())
			return isPresent && endCall(e, status.Errorf(codes.ResourceExhausted, "last_delivered_revision=%d", revision+50))
		}},
		{"eviction has no error", check.WatchEviction, func(e *exchange) bool {
			_, isPresent := history.ParseLastDeliveredRevision(status.Convert(e.err).Message())
			return isPresent && endCall(e, io.EOF)
		}},
	}
}

func endCall(e *exchange, err error) bool {
	e.messages, e.err = nil, err
	return true
}

func replaceMessages(e *exchange, messages ...proto.Message) bool {
	e.messages = messages
	return true
}

func hasViolation(result check.Result, promise check.Promise) bool {
	return slices.ContainsFunc(result.Violations, func(violation check.Violation) bool { return violation.Promise == promise })
}

// TestPlantedDefects runs the real workload and checker against a real member,
// through a proxy that plants a defect at most three times in a round.
func TestPlantedDefects(t *testing.T) {
	const plantCountPerRound = 3
	for _, defect := range slices.Concat(getWriteDefects(), getReadDefects(), getWatchDefects()) {
		t.Run(defect.name, func(t *testing.T) {
			t.Parallel()
			endpoint := verifytest.StartTestbed(t, testbed.Options{MemberCount: 1}).GetEndpoints()[0]
			var remainingCount atomic.Int64
			endpoints := []string{endpoint, startDefectProxy(t, endpoint, func(e *exchange) {
				if remainingCount.Load() > 0 && defect.plant(e) {
					remainingCount.Add(-1)
				}
			})}
			options := verify.SessionOptions{GetEndpoints: func() []string { return endpoints }, RecoveryTimeout: verifytest.Timeout}
			if defect.name == leaseNeverExpires {
				options.RecoveryTimeout = 20 * time.Second // The round ends only with this timeout.
			}
			session, err := verify.StartSession(t.Context(), options)
			require.NoError(t, err)
			defer session.Close()
			require.NoError(t, verify.LoadObjects(t.Context(), session, 0))
			// A defect can be invisible, such as a gap just before the client closes the
			// stream, so the test continues until one is visible.
			for seed, ctx := uint64(1), verifytest.NewContext(t); ; seed++ {
				remainingCount.Store(plantCountPerRound)
				workload := verify.StartWorkload(ctx, session, seed)
				for endTime := time.Now().Add(6 * time.Second); remainingCount.Load() > 0 && time.Now().Before(endTime); {
					time.Sleep(200 * time.Millisecond)
				}
				workload.Stop()
				session.ReadFinalState(ctx)
				require.NoError(t, ctx.Err(), "no violation of %s was found", defect.promise)
				if _, result := session.CheckRound(); len(result.Violations) > 0 {
					require.True(t, hasViolation(result, defect.promise), "violations: %v", result.Violations)
					require.Less(t, remainingCount.Load(), int64(plantCountPerRound), "violations without a planted defect: %v", result.Violations)
					return
				}
			}
		})
	}
}

// TestLossOfAllDisksIsFound goes outside the fault model, where data is really lost.
func TestLossOfAllDisksIsFound(t *testing.T) {
	t.Parallel()
	cluster, ctx := verifytest.StartCluster(t, testbed.Options{}), verifytest.NewContext(t)
	require.NoError(t, cluster.Session.WaitUntilAvailable(ctx))
	require.NoError(t, cluster.KillMembers(cluster.GetMembers()...))
	for _, member := range cluster.GetMembers() {
		require.NoError(t, cluster.WipeDisk(member))
		require.NoError(t, testbed.ClearWitness(member))
	}
	require.NoError(t, cluster.StartMembers(cluster.GetMembers()...))
	_, result := cluster.CheckPromises(ctx)
	require.True(t, hasViolation(result, check.Durability), "violations: %v", result.Violations)
}

func TestCrashIsFound(t *testing.T) {
	t.Parallel()
	cluster := verifytest.StartCluster(t, testbed.Options{MemberCount: 1})
	require.NoError(t, syscall.Kill(cluster.GetMembers()[0].GetProcessID(), syscall.SIGKILL))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, result := cluster.CheckPromises(ctx)
	require.True(t, hasViolation(result, check.Recovery), "violations: %v", result.Violations)
	require.Contains(t, fmt.Sprint(result.Violations), history.IncidentExit)
}

// TestExceededBudgetIsFound starts the server from a shell, which leaks 200 MB once a file exists.
func TestExceededBudgetIsFound(t *testing.T) {
	t.Parallel()
	const script = `"$@" & until [ -e "$0" ]; do sleep 0.1; done; leak=$(yes | head -c 200000000); wait`
	triggerPath := filepath.Join(t.TempDir(), "leak")
	cluster := verifytest.StartCluster(t, testbed.Options{MemberCount: 1, Command: append([]string{"sh", "-c", script, triggerPath}, verifytest.GetServerCommand(t)...)})
	// An OOM kill of the shell leaves the server running in its process group.
	groupID := cluster.GetMembers()[0].GetProcessID()
	defer func() {
		// The wait is limited, because the group keeps its zombies in a container without an init process.
		for deadline := time.Now().Add(5 * time.Second); syscall.Kill(-groupID, syscall.SIGKILL) == nil && time.Now().Before(deadline); {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	require.Empty(t, cluster.TakeIncidents())
	require.NoError(t, os.WriteFile(triggerPath, nil, 0o600))
	var incidents []history.Incident
	require.Eventually(t, func() bool {
		incidents = cluster.TakeIncidents()
		return len(incidents) > 0
	}, verifytest.Timeout, 50*time.Millisecond)
	cluster.Session.RecordIncidents(append(incidents, cluster.TakeIncidents()...))
	_, result := cluster.Session.CheckRound()
	require.True(t, hasViolation(result, check.MemoryBudget), "violations: %v", result.Violations)
}

func TestFailedRunKeepsItsHistory(t *testing.T) {
	t.Parallel()
	endpoint, defect := verifytest.StartTestbed(t, testbed.Options{MemberCount: 1}).GetEndpoints()[0], getWriteDefects()[0]
	report, err := verify.Run(t.Context(), verify.Options{
		Endpoints: []string{startDefectProxy(t, endpoint, func(e *exchange) { defect.plant(e) })},
		Duration:  time.Second, RoundDuration: time.Second, RecoveryTimeout: verifytest.Timeout, OutputDirectory: t.TempDir(), Progress: t.Output(),
	})
	require.NoError(t, err)
	require.False(t, report.IsPassed())
	recorded, err := history.Load(filepath.Join(report.Directory, verify.HistoryFileName))
	require.NoError(t, err)
	require.Equal(t, report.Violations, check.CheckHistory(recorded, check.Options{}).Violations)
}

func TestReportOfDivergenceIsFound(t *testing.T) {
	t.Parallel()
	cluster, ctx := verifytest.StartTestbed(t, testbed.Options{MemberCount: 1}), verifytest.NewContext(t)
	endpoint := startDefectProxy(t, cluster.GetEndpoints()[0], func(e *exchange) {
		if response := getMessage[*pb.StatusResponse](e); response != nil {
			response.Errors = []string{(&pb.AlarmMember{MemberID: 1, Alarm: pb.AlarmType_CORRUPT}).String()}
		}
	})
	session, err := verify.StartSession(ctx, verify.SessionOptions{GetEndpoints: func() []string { return []string{endpoint} }, RecoveryTimeout: verifytest.Timeout})
	require.NoError(t, err)
	defer session.Close()
	session.ReadFinalState(ctx)
	_, result := session.CheckRound()
	require.True(t, hasViolation(result, check.Convergence), "violations: %v", result.Violations)
}
