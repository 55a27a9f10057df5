package follow

import (
	"context"
	"fmt"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// UnfenceCluster removes every fence without the consent of its target, and returns the cluster's last revision. It keeps the alarms of damaged members.
func UnfenceCluster(ctx context.Context, cluster Cluster, output io.Writer) (mvcc.Revision, error) {
	selection := SelectCluster(ctx, cluster, connectTimeout)
	c, err := selection.openConnection(cluster, output)
	if err != nil {
		return 0, err
	}
	defer c.close()
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	if selection.ProbeErr != nil {
		return 0, fmt.Errorf("an endpoint that does not answer can belong to the fence's target; list only the running members of the fenced cluster in --endpoints: %w", selection.ProbeErr)
	}
	listed, err := c.sendAlarmRequest(ctx, pb.AlarmRequest_GET, 0)
	if err != nil {
		return 0, err
	}
	hadFence := false
	for _, alarm := range listed.Alarms {
		if id := changes.FenceID(alarm.MemberID); id == 0 || id.IsValid() {
			if _, err := c.sendAlarmRequest(ctx, pb.AlarmRequest_DEACTIVATE, id); err != nil {
				return 0, err
			}
			hadFence = true
		}
	}
	if !hadFence {
		return 0, fmt.Errorf("cluster %x at --endpoints has no fence", c.clusterID.Load())
	}
	return mvcc.Revision(listed.GetHeader().GetRevision()), nil
}
