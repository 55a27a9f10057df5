package auth_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/write/changes"
)

func TestDeclareLostIsAudited(t *testing.T) {
	t.Parallel()
	member := membertest.New(t, "a")
	readLog := member.CaptureLog()
	membertest.StartMembers([]*membertest.Member{member}, "--bcrypt-cost=4", "--log-level=info")
	c := addUsers(t, []*membertest.Member{member})
	c.requireSuccess(c.root.AuthEnable(c.ctx))
	for user, expectedError := range map[string]string{"alice": rpctypes.ErrPermissionDenied.Error(), "root": "is running"} {
		request := &http.Request{Header: http.Header{}}
		request.SetBasicAuth(user, testPassword)
		sendHTTPRequest(c.ctx, member, "DELETE "+api.LostMembersPath+"?member=a", "", request.Header)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.Regexp(t, `request=DeclareLostRequest arguments=.*a.* user=`+user+` .*remote_address=127.*`+expectedError, readLog())
		}, 10*time.Second, 10*time.Millisecond)
	}
}

func TestEveryStepOfACutoverIsAudited(t *testing.T) {
	t.Parallel()
	member := membertest.New(t, "a")
	readLog := member.CaptureLog()
	membertest.StartMembers([]*membertest.Member{member}, "--log-level=info")
	connection := member.NewClient().ActiveConnection()
	for action, requestType := range map[changes.Action]string{
		changes.BeginStop: "MigrationBeginStopRequest", changes.AbortCutover: "MigrationAbortRequest", changes.Promote: "MigrationCutoverRequest",
	} {
		request := wrapperspb.Bytes(changes.Request{Header: changes.Header{Action: action}}.AppendTo(nil))
		_ = connection.Invoke(t.Context(), changes.FullMethodName, request, new(wrapperspb.BytesValue)) // A failure is audited too.
		require.Eventually(t, func() bool { return strings.Contains(readLog(), "request="+requestType) }, 10*time.Second, 10*time.Millisecond, requestType)
	}
}

func TestEveryRangeDeleteWithAnUnknownOutcomeIsAudited(t *testing.T) {
	t.Parallel()
	const deletionCount = 200
	members := []*membertest.Member{membertest.New(t, "a"), membertest.New(t, "b")}
	readLog := members[0].CaptureLog()
	membertest.StartMembers(members, "--log-level=info")
	c := &cluster{t: t, ctx: newContext(t), members: members}
	kv := pb.NewKVClient(c.dialMember(members[0]))
	members[1].Stop()
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	var callers sync.WaitGroup
	for range deletionCount {
		callers.Go(func() {
			_, err := kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")})
			assert.Error(t, err)
		})
	}
	callers.Wait()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Equal(t, deletionCount, strings.Count(readLog(), "request=DeleteRangeRequest"))
	}, 10*time.Second, 10*time.Millisecond)
}
