package api_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/tools/expectedfailure"
)

// A Mutex or an Election whose wait fails deletes its key once, and ignores the error.
func TestRequestRateAdmitsTheDeletionOfALockKey(t *testing.T) {
	t.Parallel()
	const keyCount = 10
	member, ctx := membertest.New(t, "m0"), newWatchContext(t)
	member.RequireTLS(membertest.NewAuthority(t).Issue("app"))
	membertest.StartMembers([]*membertest.Member{member})
	client := member.NewClient()
	session, err := concurrency.NewSession(client, concurrency.WithTTL(600))
	require.NoError(t, err)
	defer session.Orphan()
	var mutexes [keyCount]*concurrency.Mutex
	var elections [keyCount]*concurrency.Election
	for index := range keyCount {
		mutexes[index], elections[index] = concurrency.NewMutex(session, fmt.Sprint("lock", index)), concurrency.NewElection(session, fmt.Sprint("election", index))
		require.NoError(t, mutexes[index].Lock(ctx))
		require.NoError(t, elections[index].Campaign(ctx, ""))
	}
	change, err := json.Marshal(tenant.Change{Name: "app", MaxRequestRate: new(uint32(1))})
	require.NoError(t, err)
	require.NoError(t, client.ActiveConnection().Invoke(ctx, tenant.ChangeMethodName, wrapperspb.String(string(change)), new(wrapperspb.StringValue)))

	key := mutexes[0].Key()
	deletion := clientv3.OpDelete(key)
	for name, operation := range map[string]clientv3.Op{
		"missing key":       clientv3.OpDelete("missing"),
		"failed comparison": clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(key), "=", 0)}, []clientv3.Op{deletion}, nil),
		"failure branch":    clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(key), "=", 0)}, []clientv3.Op{deletion}, []clientv3.Op{clientv3.OpGet(key)}),
		"empty range":       clientv3.OpDelete(key, clientv3.WithRange(key)),
	} {
		var err error
		for index := 0; index < 100 && err == nil; index++ {
			_, err = client.Do(ctx, operation)
		}
		require.ErrorIs(t, err, rpctypes.ErrTooManyRequests, name)
	}
	for index := range keyCount {
		require.NoError(t, mutexes[index].Unlock(ctx))
		require.NoError(t, elections[index].Resign(ctx))
	}
}

// Campaign deletes its key only if its context has ended. The client has few retries, so that the rate refuses all of them.
func TestCampaignThatExceedsTheRequestRateLeavesNoKey(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the key of the failed Campaign remains", func(t *testing.T) {
		member, ctx := membertest.New(t, "m0"), newWatchContext(t)
		member.RequireTLS(membertest.NewAuthority(t).Issue("app"))
		membertest.StartMembers([]*membertest.Member{member})
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, TLS: member.ClientTLS, MaxUnaryRetries: 1, Logger: zap.NewNop()})
		require.NoError(t, err)
		defer func() { _ = client.Close() }()
		session, err := concurrency.NewSession(client, concurrency.WithTTL(600))
		require.NoError(t, err)
		defer session.Orphan()
		setRate := func(rate uint32) {
			change, err := json.Marshal(tenant.Change{Name: "app", MaxRequestRate: &rate})
			require.NoError(t, err)
			require.NoError(t, client.ActiveConnection().Invoke(ctx, tenant.ChangeMethodName, wrapperspb.String(string(change)), new(wrapperspb.StringValue)))
		}
		setRate(1)
		// The rate must admit the transaction of a Campaign, and refuse its read.
		var prefix string
		for index := 0; status.Code(err) != codes.Unavailable; index++ {
			require.NoError(t, ctx.Err())
			prefix = fmt.Sprint("election", index)
			err = concurrency.NewElection(session, prefix).Campaign(ctx, "")
		}
		setRate(0)
		response, err := member.NewClient().Get(ctx, prefix+"/", clientv3.WithPrefix())
		require.NoError(t, err)
		require.Empty(t, response.Kvs, "the key of the failed Campaign remains")
	})
}
