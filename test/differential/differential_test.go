// Package differential sends the same seeded calls to etcd and to Levee over raw
// gRPC, and fails on any difference that docs/internals/differences.md does not list.
//
// The etcd binary is $LEVEE_TEST_ETCD, or else bin/etcd, or else etcd in PATH.
package differential

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/localcluster"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first run")
	seedCount = flag.Uint64("seed-count", 2, "number of runs, each on new servers")
	stepCount = flag.Int("step-count", 1500, "number of random steps in each run")
)

type binaries struct{ etcd, levee string }

func prepareBinaries(t testing.TB) binaries {
	builtEtcd, _ := exec.LookPath(filepath.Join("..", "..", "bin", "etcd"))
	installedEtcd, _ := exec.LookPath("etcd")
	etcd := cmp.Or(os.Getenv("LEVEE_TEST_ETCD"), builtEtcd, installedEtcd)
	if etcd == "" {
		t.Skip("no etcd binary: run `make bin/etcd`, or set LEVEE_TEST_ETCD")
	}
	etcd, err := filepath.Abs(etcd)
	require.NoError(t, err)
	return binaries{etcd: etcd, levee: membertest.BuildBinary(t)}
}

// serverOptions describes one side of a run.
type serverOptions struct {
	memberCount int
	arguments   []string
	dialOptions []grpc.DialOption
}

// startServer starts a cluster and connects to a follower, if it has one.
func startServer(t *testing.T, binary string, options serverOptions) *server {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{Command: []string{binary}, MemberCount: options.memberCount, ExtraArguments: options.arguments})
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, member := range cluster.GetMembers() {
			assert.NoError(t, member.GetExitError())
		}
		require.NoError(t, cluster.Close())
	})
	var connection *grpc.ClientConn
	for _, member := range cluster.GetMembers() {
		candidate, err := grpc.NewClient(member.ClientURL[len("http://"):], append(options.dialOptions,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))...)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, candidate.Close()) })
		status, err := pb.NewMaintenanceClient(candidate).Status(ctx, &pb.StatusRequest{})
		require.NoError(t, err)
		if connection = candidate; status.Leader != status.Header.MemberId {
			break
		}
	}
	opened, err := openStreams(t.Context(), connection)
	require.NoError(t, err)
	return opened
}

func startComparison(t *testing.T, binaries binaries, seed uint64, leveeOptions serverOptions) *comparison {
	// The default witness would outlive the run, and mistake a later member on the same port for this one.
	leveeOptions.arguments = append(slices.Clone(leveeOptions.arguments), "--witness-directory="+t.TempDir())
	return &comparison{
		generator:     &generator{random: rand.New(rand.NewPCG(seed, 0)), current: 1},
		ctx:           t.Context(),
		etcd:          startServer(t, binaries.etcd, serverOptions{memberCount: 1, arguments: []string{"--unsafe-no-fsync"}}),
		levee:         startServer(t, binaries.levee, leveeOptions),
		openWatches:   map[int64]*pb.WatchCreateRequest{},
		outcomeCounts: map[string]int{},
	}
}

// compareServers returns the first difference of one run, and the outcomes that it covered.
func compareServers(t *testing.T, binaries binaries, seed uint64, leveeOptions serverOptions) (map[string]int, error) {
	c := startComparison(t, binaries, seed, leveeOptions)
	for step := range *stepCount {
		if err := c.compareRandomStep(); err != nil {
			return c.outcomeCounts, fmt.Errorf("step %d: %w", step, err)
		}
	}
	return c.outcomeCounts, c.compareWatchTranscripts()
}

func TestSameResponsesAsEtcd(t *testing.T) {
	t.Parallel()
	binaries := prepareBinaries(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			// Even seeds go through a follower, and move values out of the log during the run.
			options := serverOptions{memberCount: 1}
			if seed%2 == 0 {
				options = serverOptions{memberCount: 3, arguments: []string{"--value-copy-delay=50ms", "--log-segment-size=1MiB", "--memory-budget=256MiB"}}
			}
			outcomeCounts, err := compareServers(t, binaries, seed, options)
			require.NoError(t, err)
			for _, outcome := range slices.Sorted(maps.Keys(outcomeCounts)) {
				t.Logf("%6d %s", outcomeCounts[outcome], outcome)
			}
			for _, outcome := range []string{"Txn: succeeded=true", "Txn: succeeded=false", "Compact: OK", "LeaseRevoke: OK", "RangeStream: OK", "Watch: event"} {
				require.Positive(t, outcomeCounts[outcome], outcome)
			}
		})
	}
}

// previousValueDropper is a watch stream that loses the prev_kv of delete events.
type previousValueDropper struct{ grpc.ClientStream }

func (s previousValueDropper) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	response, _ := message.(*pb.WatchResponse)
	for _, event := range response.GetEvents() {
		if event.Kv.Version == 0 {
			event.PrevKv = nil
		}
	}
	return err
}

func TestDetectsPlantedDifference(t *testing.T) {
	t.Parallel()
	binaries := prepareBinaries(t)
	corruptInnerHeader := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, response, connection, options...)
		txn, _ := response.(*pb.TxnResponse)
		for _, operation := range txn.GetResponses() {
			if header := operation.GetResponseRange().GetHeader(); header != nil {
				header.Revision = txn.Header.Revision
			}
		}
		return err
	}
	dropPreviousValues := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, description, connection, method, options...)
		return previousValueDropper{stream}, err
	}
	for name, planted := range map[string]struct {
		options      serverOptions
		expectedText string
	}{
		"operation limit": {serverOptions{memberCount: 1, arguments: []string{"--max-txn-ops=127"}}, "too many operations"},
		"inner header":    {serverOptions{memberCount: 1, dialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(corruptInnerHeader)}}, pb.KV_Txn_FullMethodName},
		"watch prev_kv":   {serverOptions{memberCount: 1, dialOptions: []grpc.DialOption{grpc.WithStreamInterceptor(dropPreviousValues)}}, "of watch"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := compareServers(t, binaries, 1, planted.options)
			require.ErrorIs(t, err, errDifference)
			require.ErrorContains(t, err, planted.expectedText)
		})
	}
}
