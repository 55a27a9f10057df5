package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/api"
)

func TestAlarmCallsLeaveMemoryForHealthChecksAndRenewals(t *testing.T) {
	const callBytes = 19 << 10
	plan, err := budget.NewPlan(budget.MinimumBytes, 1<<20)
	require.NoError(t, err)
	var server api.Server
	server.Plan = plan
	pools := map[string]*budget.Pool{}
	for _, method := range server.GetMethods() {
		pools[method.FullName] = method.Pools.Streams
	}
	var clientID budget.ClientID
	tryReserveCall := func(fullName string) bool {
		clientID++
		_, isReserved := pools[fullName].TryReserve(clientID, callBytes)
		return isReserved
	}
	for isReserved := true; isReserved; {
		isReserved = tryReserveCall(pb.Maintenance_Alarm_FullMethodName)
	}
	require.True(t, tryReserveCall(healthpb.Health_Check_FullMethodName))
	require.True(t, tryReserveCall(pb.Lease_LeaseKeepAlive_FullMethodName))
}

// clientv3 calls Authenticate before it opens a renewal stream.
func TestListsLeaveMemoryForLogins(t *testing.T) {
	const callBytes = 28 << 10
	plan, err := budget.NewPlan(budget.MinimumBytes, 1<<20)
	require.NoError(t, err)
	var server api.Server
	server.Plan = plan
	pools := map[string][]*budget.Pool{}
	for _, method := range server.GetMethods() {
		pools[method.FullName] = []*budget.Pool{method.Pools.Streams, method.Pools.Responses}
	}
	var clientID budget.ClientID
	for _, pool := range pools[pb.KV_Range_FullMethodName] {
		for isReserved := true; isReserved; clientID++ {
			_, isReserved = pool.TryReserve(clientID, callBytes)
		}
	}
	for _, pool := range pools[pb.Auth_Authenticate_FullMethodName] {
		_, isReserved := pool.TryReserve(clientID, callBytes)
		require.True(t, isReserved, pool.GetStatus().Name)
	}
}
