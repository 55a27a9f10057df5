package follow

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/write/changes"
)

// maxDisarmCount allows for several members, each of which can raise its alarm late.
const maxDisarmCount = 10

// appendBatch sends batch once, except in a reload. Its tombstones and staged Puts take space until their
// compaction, and a member that measures then can raise NOSPACE. A target that really lacks space raises the alarm again.
func (c *copier) appendBatch(ctx context.Context, batch changes.Batch) (changes.Status, error) {
	for disarmCount := 0; ; disarmCount++ {
		status, err := c.session.executeRequest(ctx, changes.Request{Header: changes.Header{Action: changes.AppendBatch, BatchIndex: c.status.BatchCount}, Batch: batch})
		if !errors.Is(err, rpctypes.ErrGRPCNoSpace) || c.maxReloadCompaction == 0 && c.status.ReloadBaseRevision == 0 || disarmCount == maxDisarmCount {
			return status, err
		}
		if err := wait.SleepFor(ctx, retryInterval); err != nil {
			return status, err
		}
		if _, err := callUnary(ctx, c.target, disarmSpaceAlarms); err != nil {
			return status, err
		}
	}
}

// disarmSpaceAlarms returns the alarms that were active.
func disarmSpaceAlarms(ctx context.Context, member *grpc.ClientConn) (*pb.AlarmResponse, error) {
	client := pb.NewMaintenanceClient(member)
	response, err := client.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET})
	for _, alarm := range response.GetAlarms() {
		if err == nil && alarm.Alarm == pb.AlarmType_NOSPACE {
			_, err = client.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
		}
	}
	return response, err
}
