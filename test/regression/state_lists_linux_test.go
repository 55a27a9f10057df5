package regression

import (
	"context"
	"encoding/base64"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/base/wait/waittest"
	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/changes"
)

func addEntries(t *testing.T, entryCount int, addEntry func(index int) error) {
	var additions errgroup.Group
	additions.SetLimit(16)
	for index := range entryCount {
		additions.Go(func() error { return addEntry(index) })
	}
	require.NoError(t, additions.Wait())
}

// requireFloodWithinBudget repeats one call from 400 callers, and requires that some succeed.
func (f *fixture) requireFloodWithinBudget(methodName string, request proto.Message) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	var successCount atomic.Int64
	for range 20 {
		connection := f.newConnection(f.address, grpc.WithStaticStreamWindowSize(64<<10))
		for range 20 {
			callers.Go(func() {
				for ctx.Err() == nil {
					if connection.Invoke(ctx, methodName, request, &emptypb.Empty{}) == nil {
						successCount.Add(1)
					} else {
						time.Sleep(20 * time.Millisecond)
					}
				}
			})
		}
	}
	f.requireWithinBudget(3 * time.Second)
	require.True(f.t, waittest.PollCondition(func() bool { return successCount.Load() > 0 }, time.Minute, 20*time.Millisecond), "no call of %s succeeded", methodName)
}

func TestConcurrentUserListsStayWithinBudget(t *testing.T) {
	f := startMember(t, 128)
	client := f.newClient(f.address)
	addEntries(t, 800, func(index int) error {
		_, err := client.UserAddWithOptions(verifytest.NewContext(t), fmt.Sprintf("%01000d", index), "", &clientv3.UserAddOptions{NoPassword: true})
		return err
	})
	f.requireFloodWithinBudget(pb.Auth_UserList_FullMethodName, &pb.AuthUserListRequest{})
	f.requireFloodWithinBudget(changes.FullMethodName, wrapperspb.Bytes(changes.Request{Header: changes.Header{Action: changes.ReadAuth}}.AppendTo(nil)))
}

func TestConcurrentTenantListsStayWithinBudget(t *testing.T) {
	f := startMember(t, 128)
	connection := f.newConnection(f.address)
	addEntries(t, 1024, func(index int) error {
		name := fmt.Appendf(nil, "%0200d", index)
		change := wrapperspb.String(fmt.Sprintf(`{"name":"%s","prefix":"%s","quota_bytes":1000}`, name, base64.StdEncoding.EncodeToString(name)))
		return connection.Invoke(verifytest.NewContext(t), tenant.ChangeMethodName, change, &emptypb.Empty{})
	})
	f.requireFloodWithinBudget(tenant.ListMethodName, wrapperspb.Bool(false))
}
