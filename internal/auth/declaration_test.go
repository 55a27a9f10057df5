package auth_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/member/membertest"
)

var pendingProposalPattern = regexp.MustCompile(`(?m)^etcd_server_proposals_pending [1-9]`)

// startUnverified starts members without their witnesses, so that they elect no leader while a voter is absent.
func startUnverified(t *testing.T, members ...*membertest.Member) {
	for _, member := range members {
		require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(member.DataDirectory), "witness")))
		member.Start()
	}
}

// declareLost calls member as root with password, or anonymously if that is empty. It repeats the call while member is unavailable.
func (c *cluster) declareLost(member, lost *membertest.Member, password string) (statusCode int, body string) {
	request := &http.Request{Header: http.Header{}}
	if password != "" {
		request.SetBasicAuth("root", password)
	}
	require.Eventually(c.t, func() bool {
		statusCode, body = sendHTTPRequest(c.ctx, member, "DELETE "+api.LostMembersPath+"?member="+lost.Name, "", request.Header)
		return statusCode != 0 && statusCode != http.StatusServiceUnavailable
	}, testTimeout, 10*time.Millisecond)
	return statusCode, body
}

// startClusterWithUncommittedChange enables Auth on three members. It returns once the first has change in its log, and the others have failed to store it, and have stopped.
func startClusterWithUncommittedChange(t *testing.T, change func(context.Context, *clientv3.Client)) *cluster {
	var isBlocking atomic.Bool
	var hasBlocked [2]atomic.Bool
	failureContext, failWrites := context.WithCancel(t.Context())
	defer failWrites()
	members := []*membertest.Member{membertest.New(t, "m0"), membertest.New(t, "m1"), membertest.New(t, "m2")}
	for index, follower := range members[1:] {
		follower.LogFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || !isBlocking.Load() {
				return nil
			}
			hasBlocked[index].Store(true)
			<-failureContext.Done()
			return syscall.EIO
		}))
	}
	membertest.StartMembers(members, "--bcrypt-cost=4")
	c := addUsers(t, members)
	firstStatus, err := c.root.Status(c.ctx, members[0].ClientURL)
	require.NoError(t, err)
	for _, member := range members[1:] {
		_, _ = member.NewClient().MoveLeader(c.ctx, firstStatus.Header.MemberId) // It fails unless member leads.
	}
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	c.requireSuccess(c.root.RoleList(c.ctx)) // The login is a write too.
	for _, member := range members {
		member.WaitUntilReady()
	}

	isBlocking.Store(true)
	defer isBlocking.Store(false)
	ctx, cancel := context.WithCancel(c.ctx)
	var caller sync.WaitGroup
	defer caller.Wait()
	defer cancel()
	caller.Go(func() { change(ctx, c.root) })
	require.Eventually(t, func() bool {
		_, metrics := sendHTTPRequest(c.ctx, members[0], "GET /metrics", "", nil)
		return hasBlocked[0].Load() && hasBlocked[1].Load() && pendingProposalPattern.MatchString(metrics)
	}, time.Minute, 10*time.Millisecond)
	failWrites()
	for _, follower := range members[1:] {
		require.ErrorIs(t, follower.WaitForFailure(), syscall.EIO)
	}
	return c
}

func addRole(ctx context.Context, root *clientv3.Client) { _, _ = root.RoleAdd(ctx, "uncommitted") }

func changeRootPassword(ctx context.Context, root *clientv3.Client) {
	_, _ = root.UserChangePassword(ctx, "root", "uncommitted")
}

func TestObsoleteChangeOfAuthDoesNotDecideADeclaration(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		obsoleteChange func(context.Context, *clientv3.Client)
		// The other members change root's password to currentPassword if that differs. The former leader must refuse refusedPassword.
		currentPassword, refusedPassword string
	}{
		"replaced password": {addRole, "new", testPassword},
		"failed password":   {changeRootPassword, testPassword, "uncommitted"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithUncommittedChange(t, testCase.obsoleteChange)
			formerLeader, current, lost := c.members[0], c.members[1], c.members[2]
			formerLeader.Stop()
			current.Start()
			lost.Start()
			if current.WaitUntilReady(); testCase.currentPassword != testPassword {
				c.requireSuccess(c.newClient(current, "root").UserChangePassword(c.ctx, "root", testCase.currentPassword))
			}
			lost.Stop()
			current.Stop()
			startUnverified(t, formerLeader, current)

			statusCode, body := c.declareLost(formerLeader, lost, testCase.refusedPassword)
			require.Equal(t, http.StatusConflict, statusCode, body)
			require.Contains(t, body, "has newer users and roles")
			statusCode, body = c.declareLost(current, lost, testCase.currentPassword)
			require.Equal(t, http.StatusOK, statusCode, body)
		})
	}
}

// A running member cannot tell whether the lost voter has stored and committed the last change in its log.
func TestUnappliedChangeOfAuthInTheNewestLogDecidesADeclaration(t *testing.T) {
	t.Parallel()
	c := startClusterWithUncommittedChange(t, changeRootPassword)
	newest, lagging, lost := c.members[0], c.members[1], c.members[2]
	startUnverified(t, lagging)
	for member, expectedStatusCode := range map[*membertest.Member]int{newest: http.StatusUnauthorized, lagging: http.StatusConflict} {
		statusCode, body := c.declareLost(member, lost, testPassword)
		require.Equal(t, expectedStatusCode, statusCode, body)
	}
	statusCode, body := c.declareLost(newest, lost, "uncommitted")
	require.Equal(t, http.StatusOK, statusCode, body)
}

func TestMemberWithAnOlderLogAcceptsADeclarationIfRootIsUnchanged(t *testing.T) {
	t.Parallel()
	c := startClusterWithUncommittedChange(t, addRole)
	lagging, lost := c.members[1], c.members[2]
	c.members[0].Stop()
	startUnverified(t, c.members[0], lagging)
	statusCode, body := c.declareLost(lagging, lost, testPassword)
	require.Equal(t, http.StatusOK, statusCode, body)
}

// The empty voter has acknowledged the change of the password, so the stale one cannot tell whether its log has every committed change.
func TestStaleVoterBesideAnEmptyOneRefusesADeclaration(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	stale, absent, emptied := c.members[0], c.members[1], c.members[2]
	stale.Stop()
	absent.WaitUntilReady()
	c.requireSuccess(c.newClient(absent, "root").UserChangePassword(c.ctx, "root", "new"))
	absent.Stop()
	emptied.Stop()
	require.NoError(t, os.RemoveAll(emptied.DataDirectory))
	startUnverified(t, stale, emptied)

	statusCode, body := c.declareLost(stale, absent, testPassword)
	require.Equal(t, http.StatusConflict, statusCode, body)
	require.Contains(t, body, "nothing was changed")
}
