package follow_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/follow"
)

func TestOnlyMigrateRemovesTheFenceOfAFormerSource(t *testing.T) {
	t.Parallel()
	p := startClusterPair(t)
	require.NoError(t, getError(follow.CutOver(t.Context(), p.options)))
	maintenance := pb.NewMaintenanceClient(dialMember(t, p.source))
	require.NoError(t, getError(maintenance.Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 7})))

	client := p.source.NewClient()
	require.ErrorContains(t, getError(client.AlarmDisarm(t.Context(), &clientv3.AlarmMember{})), "is the fence of a cutover's source")
	alarms := listAlarms(t, client)
	require.Len(t, alarms, 1)
	require.Equal(t, pb.AlarmType_CORRUPT, alarms[0].Alarm)

	require.ErrorContains(t, getError(follow.UnfenceCluster(t.Context(), p.options.Target, t.Output())), "has no fence")
	p.unfenceSource()
	putKey(t, client, "key")
}

func TestPromotionDoesNotTakeAFencedSourceForItsTarget(t *testing.T) {
	t.Parallel()
	earlier := startClusterPair(t)
	require.NoError(t, getError(follow.CutOver(t.Context(), earlier.options)))
	p := newClusterPair(t, earlier.target, membertest.StartCluster(t, 1)[0])
	p.interruptStop()
	bothClusters := follow.Cluster{Endpoints: []string{p.source.ClientURL, p.target.ClientURL}}
	require.ErrorContains(t, getError(follow.ForcePromotion(t.Context(), bothClusters, t.Output(), nil)), "is fenced itself")
}
