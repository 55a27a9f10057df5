package member_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/storage/reserve"
	"levee.example/levee/internal/tools/localcluster"
)

// A member that accepted connections earlier would delay its share of every client's calls.
func TestRestartedMemberAcceptsGRPCOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	members[2].Stop()
	for range 50 {
		putValue(t, members[0], "key", strings.Repeat("v", 1<<20))
	}
	expectedRevision := getStatus(t, members[0]).Header.Revision
	members[2].Start()
	require.Equal(t, expectedRevision, getStatus(t, members[2]).Header.Revision)
}

func TestStartingMemberAnswersProbes(t *testing.T) {
	t.Parallel()
	m, absent := membertest.New(t, "a"), membertest.New(t, "b")
	m.Arguments = append(m.Arguments, "--election-timeout=50000", "--initial-cluster=a="+m.PeerURL+",b="+absent.PeerURL)
	m.Start()
	statusCode, _ := fetchPage(t, http.DefaultClient, m.ClientURL+"/livez")
	require.Equal(t, http.StatusOK, statusCode)
}

func TestCallsThatRequireALeaderWaitForAnElection(t *testing.T) {
	t.Parallel()
	const electionTimeout = 2 * time.Second
	members := membertest.StartCluster(t, 2, "--heartbeat-interval=200", fmt.Sprint("--election-timeout=", electionTimeout.Milliseconds()))
	if status := getStatus(t, members[0]); status.Leader == status.Header.MemberId {
		slices.Reverse(members)
	}
	follower, leader := members[0], members[1]
	ctx, client := clientv3.WithRequireLeader(t.Context()), follower.NewClient()
	stopLeader := func() {
		leader.Stop()
		require.Eventually(t, func() bool {
			status, err := client.Status(t.Context(), follower.ClientURL)
			return err == nil && status.Leader == 0
		}, testTimeout, 10*time.Millisecond)
	}
	// clientv3 would hide the order of the steps, and retry unary calls.
	openWatch := func() pb.Watch_WatchClient {
		stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
		require.NoError(t, err)
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{}}}) // Recv returns the error.
		return stream
	}

	// The watch waits for three election timeouts. On a busy disk, the start alone can take longer, and that attempt shows nothing.
	for deadline := time.Now().Add(testTimeout); ; follower.WaitUntilReady() {
		stopTime := time.Now()
		stopLeader()
		startTime, stream := time.Now(), openWatch()
		var response *pb.WatchResponse
		var err error
		var waitDuration time.Duration
		var receiver sync.WaitGroup
		receiver.Go(func() {
			response, err = stream.Recv()
			waitDuration = time.Since(stopTime)
		})
		leader.Start()
		startDuration := time.Since(startTime)
		receiver.Wait()
		hasWaitExpired := errors.Is(err, rpctypes.ErrGRPCNoLeader) && waitDuration >= 3*electionTimeout
		if !hasWaitExpired || startDuration < electionTimeout || time.Now().After(deadline) {
			require.NoError(t, err, "the start took %s, and the watch %s", startDuration, waitDuration)
			require.True(t, response.Created)
			break
		}
	}

	stopLeader()
	_, err := openWatch().Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)

	leader.Start()
	follower.WaitUntilReady()
	_, err = openWatch().Recv()
	require.NoError(t, err)
}

func TestSystemdIsNotified(t *testing.T) {
	t.Parallel()
	directory, err := os.MkdirTemp("", "notify") //nolint:usetesting // t.TempDir can exceed the length limit of a socket's path.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	socketPath := filepath.Join(directory, "socket")
	socket, err := net.ListenPacket("unixgram", socketPath)
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.Close()) }()

	options := localcluster.Options{
		Command: []string{membertest.BuildBinary(t)}, MemberCount: 1, ExtraEnvironment: []string{"NOTIFY_SOCKET=" + socketPath},
		ExtraArguments: []string{"--memory-budget=128MiB", "--witness-directory=" + t.TempDir()},
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, options)
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Close()) }()
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	message := make([]byte, 100)
	sizeBytes, _, err := socket.ReadFrom(message)
	require.NoError(t, err)
	require.Equal(t, "READY=1", string(message[:sizeBytes]))
}

func TestTrustDiskAppliesToOneRecovery(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 2)
	m, other := members[0], members[1]
	usualArguments := m.Arguments
	// requireTrustAfterReboot reboots both machines, and starts only m.
	requireTrustAfterReboot := func(isExpected bool, arguments ...string) {
		t.Helper()
		for _, rebooted := range members {
			rebooted.Stop()
			require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(rebooted.DataDirectory), "witness")))
		}
		m.Arguments = slices.Concat(usualArguments, arguments)
		m.Start()
		var reason string
		require.Eventually(t, func() bool {
			response, err := http.Get(m.ClientURL + "/health")
			if err != nil {
				return false
			}
			body, err := io.ReadAll(response.Body)
			reason = string(body)
			return errors.Join(err, response.Body.Close()) == nil && strings.Contains(reason, "--trust-disk")
		}, testTimeout, 20*time.Millisecond)
		require.Equal(t, isExpected, strings.Contains(reason, "they continue once each has waited"), reason)
	}
	requireTrustAfterReboot(true, "--trust-disk")
	requireTrustAfterReboot(true, "--trust-disk")
	other.Start()
	m.WaitUntilReady()
	requireTrustAfterReboot(false, "--trust-disk")
	requireTrustAfterReboot(false)
	requireTrustAfterReboot(true, "--trust-disk")
}

func TestOnlyATestMemberHasASmallDiskReserve(t *testing.T) {
	t.Parallel()
	m := membertest.New(t, "a")
	countReserveFiles := func() int {
		entries, err := os.ReadDir(filepath.Join(m.DataDirectory, reserve.DirectoryName))
		require.NoError(t, err)
		return len(entries)
	}
	membertest.StartMembers([]*membertest.Member{m})
	m.Stop()
	require.Less(t, countReserveFiles(), 5)

	settings, err := config.Parse(m.Arguments...)
	require.NoError(t, err)
	running, err := member.Start(settings, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, running.Stop())
	require.GreaterOrEqual(t, countReserveFiles(), 64)
}
