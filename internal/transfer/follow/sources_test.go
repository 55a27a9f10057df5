package follow_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/follow"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
)

// listenSilently returns the URL of a socket that accepts connections and never answers, like a paused member's.
func listenSilently(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return "http://" + listener.Addr().String()
}

func TestSilentEndpointsDelayNoCommand(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	p.options.Source.Endpoints = []string{listenSilently(t), listenSilently(t), p.source.ClientURL}
	p.options.Target.Endpoints = []string{listenSilently(t), listenSilently(t), p.target.ClientURL}
	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
}

func TestStandbyFollowsACompactionInsideAGap(t *testing.T) {
	t.Parallel()
	original := membertest.StartCluster(t, 1)[0]
	beforeGap := putKey(t, original.NewClient(), "first")
	source := membertest.StartRestoredCluster(t, 1, snapshot.RestoreOptions{SnapshotPath: original.SaveBackup(), Member: consensus.RestoreOptions{KeepsRevisions: true}})[0]
	p := newClusterPair(t, source, membertest.StartCluster(t, 1)[0])
	putKey(t, p.sourceClient, "second")
	p.compactSource(beforeGap + 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, getError(follow.CutOver(ctx, p.options)))
}

func TestStandbyReadsTheTTLOfALeaseThatWasGrantedAgain(t *testing.T) {
	t.Parallel()
	const leaseID = 7
	for _, hasKey := range []bool{true, false} {
		t.Run(fmt.Sprint("hasKey=", hasKey), func(t *testing.T) {
			t.Parallel()
			p := startClusterPair(t)
			grantLease := func(ttlSeconds int64) {
				require.NoError(t, getError(pb.NewLeaseClient(p.sourceClient.ActiveConnection()).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: leaseID, TTL: ttlSeconds})))
			}
			putKey(t, p.sourceClient, "key")
			grantLease(300)
			require.NoError(t, getError(follow.CutOver(t.Context(), p.getOptionsWithHook("fencing the source", func() {
				require.NoError(t, getError(p.sourceClient.Revoke(t.Context(), leaseID)))
				if grantLease(600); hasKey {
					putKey(t, p.sourceClient, "key", clientv3.WithLease(leaseID))
				}
			}))))
			lease, err := p.targetClient.TimeToLive(t.Context(), leaseID)
			require.NoError(t, err)
			require.EqualValues(t, 600, lease.GrantedTTL)
		})
	}
}

func TestStandbyCopiesKeysAboveItsOwnLimit(t *testing.T) {
	t.Parallel()
	p := newClusterPair(t, membertest.StartCluster(t, 1, "--max-key-bytes=16384")[0], membertest.StartCluster(t, 1)[0])
	putKey(t, p.sourceClient, strings.Repeat("k", 9000))
	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
}

func TestStandbyCopiesWithASmallRequestLimit(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t, "--max-request-bytes=110000")
	putRandomValues(t, p.sourceClient, "", 12, 1)
	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
}

func TestTargetThatHasHadUsersIsRefused(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	require.NoError(t, getError(p.targetClient.UserAdd(t.Context(), "alice", "password")))
	require.NoError(t, getError(p.targetClient.UserDelete(t.Context(), "alice")))
	require.ErrorContains(t, getError(follow.CutOver(t.Context(), p.options)), "has had users or roles")
}

// changeRootPassword returns clusters whose root has the password "new" in the source, and "old" in the target and in the options.
func changeRootPassword(t *testing.T) *clusterPair {
	p, ctx := startClusterPair(t, "--bcrypt-cost=4"), t.Context()
	require.NoError(t, getError(p.sourceClient.UserAdd(ctx, "root", "old")))
	require.NoError(t, getError(p.sourceClient.UserGrantRole(ctx, "root", "root")))
	require.NoError(t, getError(p.sourceClient.AuthEnable(ctx)))
	p.options.Source.User, p.options.Source.Password, p.options.Target.User, p.options.Target.Password = "root", "old", "root", "old"
	p.followUntil("following the source")
	root, err := clientv3.New(clientv3.Config{Endpoints: p.options.Source.Endpoints, Username: "root", Password: "old"})
	require.NoError(t, err)
	require.NoError(t, getError(root.UserChangePassword(ctx, "root", "new")))
	require.NoError(t, root.Close())
	return p
}

func TestCutoverCopiesANewPasswordOfItsOwnUser(t *testing.T) {
	t.Parallel()
	p := changeRootPassword(t)
	p.options.Source.Password = "new"
	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
}

func TestCutoverNeedsOnlyTheNewPassword(t *testing.T) {
	t.Parallel()
	p := changeRootPassword(t)
	p.options.Source.Password, p.options.Target.Password = "new", "new"
	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
	files, err := os.ReadDir(p.options.WorkDirectory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestTargetRefusesANewPasswordWithoutAValidToken(t *testing.T) {
	t.Parallel()
	p := changeRootPassword(t)
	p.options.Source.Password, p.options.Target.Password = "new", "new"
	paths, err := filepath.Glob(filepath.Join(p.options.WorkDirectory, "levee-token-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	info, err := os.Stat(paths[0])
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	require.NoError(t, os.WriteFile(paths[0], []byte("invalid"), 0o600))
	require.ErrorContains(t, getError(follow.CutOver(t.Context(), p.options)), "give the earlier one in --user")
}

func TestStandbyCopiesARevisionAboveTheRequestLimit(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t, "--max-request-bytes=200000")
	putRandomValues(t, p.sourceClient, "", 9, 1)
	rewriteValues := func() int64 {
		var operations []clientv3.Op
		for _, key := range strings.Split("012345678", "") {
			operations = append(operations, clientv3.OpPut(key, "", clientv3.WithIgnoreValue()), clientv3.OpDelete("deleted/"+key), clientv3.OpPut("empty/"+key, ""))
			putKey(t, p.sourceClient, "deleted/"+key)
		}
		response, err := p.sourceClient.Txn(t.Context()).Then(operations...).Commit()
		require.NoError(t, err)
		return response.Header.Revision
	}
	// The first revision is in the snapshot, without the earlier versions of its values. The second is an event.
	p.compactSource(rewriteValues())
	p.followUntil("following the source")
	last := rewriteValues()
	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
	expected := describeKeys(t, p.sourceClient, last)
	require.Equal(t, expected, describeKeys(t, p.targetClient, last))

	// The values outlast the versions that stored them.
	response, err := p.targetClient.Put(t.Context(), "8", "", clientv3.WithIgnoreValue(), clientv3.WithPrevKV())
	require.NoError(t, err)
	require.NoError(t, getError(p.targetClient.Compact(t.Context(), response.Header.Revision, clientv3.WithCompactPhysical())))
	restartMember(p.target)
	p.target.WaitUntilReady()
	actual, err := p.targetClient.Get(t.Context(), "8")
	require.NoError(t, err)
	require.Len(t, actual.Kvs[0].Value, 100_000)
	require.Equal(t, response.PrevKv.Value, actual.Kvs[0].Value)
	require.Equal(t, expected[:8], describeKeys(t, p.targetClient, 0)[:8])
}

func TestPromotionDropsTheStagedPartOfARevision(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	last := putKey(t, p.sourceClient, "key")
	p.followUntil("following the source")
	next := p.readTargetStatus().Revision + 1
	p.appendTargetBatch(changes.Batch(nil).Append(changes.Change{Kind: changes.StagePut, Revision: next, CreateRevision: next, Version: 1, Key: []byte("staged")}))
	expected := describeKeys(t, p.sourceClient, last)
	require.Equal(t, expected, describeKeys(t, p.targetClient, 0))
	p.promoteTarget()
	require.Equal(t, expected, describeKeys(t, p.targetClient, 0))
	status := p.readTargetStatus()
	require.Equal(t, status.StagedEnd, status.StagedStart)
}

func TestStandbyCopiesRolesAboveTheRequestLimit(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t, "--max-request-bytes=20000")
	require.NoError(t, getError(p.sourceClient.RoleAdd(t.Context(), "role")))
	for index := range 10 {
		require.NoError(t, getError(p.sourceClient.RoleGrantPermission(t.Context(), "role", fmt.Sprintf("%08000d", index), "", clientv3.PermissionType(clientv3.PermRead))))
	}
	p.followUntil("following the source")

	// Parts that are no dump are rejected, and the next session drops them.
	p.appendTargetBatch(changes.Batch(nil).Append(changes.Change{Kind: changes.StageAuth, Value: []byte("{")}))
	status := p.readTargetStatus()
	request := changes.Request{Header: changes.Header{Action: changes.AppendBatch, Session: status.Session, BatchIndex: status.BatchCount}}
	request.Batch = request.Batch.Append(changes.Change{Kind: changes.SetAuth, Version: 1})
	require.ErrorContains(t, getError(sendRequest(t, p.targetClient, request)), "malformed")

	require.NoError(t, getError(p.sourceClient.RoleAdd(t.Context(), "later")))
	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
	role, err := p.targetClient.RoleGet(t.Context(), "role")
	require.NoError(t, err)
	require.Len(t, role.Perm, 10)
	require.NoError(t, getError(p.targetClient.RoleGet(t.Context(), "later")))
}

// pausableReader discards what it reads while isPaused.
type pausableReader struct {
	io.Reader
	isPaused *atomic.Bool
}

func (r pausableReader) Read(buffer []byte) (int, error) {
	sizeBytes, err := r.Reader.Read(buffer)
	if r.isPaused.Load() {
		return 0, err
	}
	return sizeBytes, err
}

// startPausableProxy forwards one connection to m. isClosed means that its client has closed it.
func startPausableProxy(t *testing.T, m *membertest.Member) (url string, isPaused, isClosed *atomic.Bool) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, proxy.Close()) })
	isPaused, isClosed = new(atomic.Bool), new(atomic.Bool)
	go func() {
		client, err := proxy.Accept()
		if err != nil {
			return
		}
		member, err := net.Dial("tcp", strings.TrimPrefix(m.ClientURL, "http://"))
		if err == nil {
			go func() { _, _ = io.Copy(client, pausableReader{Reader: member, isPaused: isPaused}) }()
			_, _ = io.Copy(member, client)
			isClosed.Store(true)
			_ = member.Close()
		}
		_ = client.Close()
	}()
	return "http://" + proxy.Addr().String(), isPaused, isClosed
}

func TestCutoverReplacesAFollowerThatIsCutOffFromTheSource(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	proxyURL, isPaused, _ := startPausableProxy(t, p.source)
	options := p.options.Options
	options.Source.Endpoints = []string{proxyURL}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var follower errgroup.Group
	isFollowing := make(chan struct{})
	options.Output = outputHook{Writer: options.Output, text: "following the source", run: sync.OnceFunc(func() { close(isFollowing) })}
	follower.Go(func() error { return getError(follow.Follow(ctx, options)) })
	<-isFollowing
	isPaused.Store(true)
	last := putKey(t, p.sourceClient, "key")
	result, err := follow.CutOver(ctx, p.options)
	cancel()
	_ = follower.Wait() // It may not have noticed the promotion yet.
	require.NoError(t, err)
	require.EqualValues(t, last, result.Revision)
}

func TestFollowerNoticesThatTheTargetHasLostRevisions(t *testing.T) {
	t.Parallel()
	for _, isForced := range []bool{true, false} {
		t.Run(fmt.Sprint("isForced=", isForced), func(t *testing.T) {
			t.Parallel()
			witnessDirectory, copyPath := t.TempDir(), filepath.Join(t.TempDir(), "copy")
			p := newClusterPair(t, membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1, "--witness-directory", witnessDirectory)[0])
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var follower errgroup.Group
			follower.Go(func() error { return getError(follow.Follow(ctx, p.options.Options)) })
			waitForRevision := func(revision int64) {
				require.Eventually(t, func() bool {
					status, err := sendRequest(t, p.targetClient, changes.Request{})
					return err == nil && status.Phase == changes.Streaming && int64(status.Revision) == revision
				}, time.Minute, 10*time.Millisecond)
			}
			waitForRevision(putKey(t, p.sourceClient, "first"))
			p.target.Stop()
			require.NoError(t, os.CopyFS(copyPath, os.DirFS(p.target.DataDirectory)))
			p.target.Start()
			last := putKey(t, p.sourceClient, "second")
			waitForRevision(last)
			p.target.Stop()
			require.NoError(t, errors.Join(os.RemoveAll(p.target.DataDirectory), os.RemoveAll(witnessDirectory), os.Rename(copyPath, p.target.DataDirectory)))
			if isForced {
				p.target.Arguments = append(p.target.Arguments, "--force-new-cluster")
				p.target.Start()
				require.ErrorContains(t, follower.Wait(), "has changed its ID, run the command again")
				return
			}
			p.target.Start()
			waitForRevision(last)
			cancel()
			require.ErrorIs(t, follower.Wait(), context.Canceled)
		})
	}
}

func TestWatchLeavesASilentMemberBeforeItsConnectionTimesOut(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	proxyURL, isPaused, isClosed := startPausableProxy(t, p.source)
	p.options.Source.Endpoints = []string{proxyURL, p.source.ClientURL}
	waitForRevision, stop := startFollowing(t, p.options.Options, p.target)
	defer stop()
	waitForRevision(putKey(t, p.sourceClient, "first"))
	waitForRevision(putKey(t, p.sourceClient, "second"))
	isPaused.Store(true)
	waitForRevision(putKey(t, p.sourceClient, "third"))
	require.False(t, isClosed.Load())
}

func TestFollowerComparesEveryKeyAfterTheHistoryIDChanges(t *testing.T) {
	t.Parallel()
	witnessDirectory, copyPath := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	p := newClusterPair(t, membertest.StartCluster(t, 1, "--witness-directory", witnessDirectory)[0], membertest.StartCluster(t, 1)[0])
	p.source.Stop()
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(p.source.DataDirectory)))
	// Only the first of these writes tells the two histories apart.
	writeHistory := func(firstKey string) {
		p.source.Start()
		p.source.WaitUntilReady()
		client := p.source.NewClient()
		putKey(t, client, firstKey)
		for index := range 20 {
			putKey(t, client, fmt.Sprint("later/", index))
		}
	}
	writeHistory("first")
	options := p.getOptionsWithHook("following the source", func() {
		p.source.Stop()
		require.NoError(t, errors.Join(os.RemoveAll(p.source.DataDirectory), os.RemoveAll(witnessDirectory), os.Rename(copyPath, p.source.DataDirectory)))
		writeHistory("other")
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorIs(t, getError(follow.Follow(ctx, options.Options)), follow.ErrHistoryDiverged)
	// A new command finds the earlier ID in the target.
	require.ErrorIs(t, getError(follow.Follow(ctx, p.options.Options)), follow.ErrHistoryDiverged)
}
