package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

// fence is a CORRUPT alarm in the source, under which it rejects every write, deletion, compaction, lease grant and lease expiry.
// A session removes only its own fence and those of earlier sessions, so a delayed removal cannot affect a later cutover.
type fence struct {
	source *source
	id     changes.FenceID
}

// errFenceRemoved reports a source that accepts writes although it was fenced.
var errFenceRemoved = errors.New("the source does not enforce its fence: an alarm was raised or disarmed meanwhile")

func (m *migration) newFence(session uint32) fence {
	return fence{source: m.source, id: changes.NewFenceID(m.targetClusterID, session)}
}

func callAlarm(ctx context.Context, member *grpc.ClientConn, action pb.AlarmRequest_AlarmAction, id changes.FenceID) (*pb.AlarmResponse, error) {
	return pb.NewMaintenanceClient(member).Alarm(ctx, &pb.AlarmRequest{Action: action, MemberID: uint64(id), Alarm: pb.AlarmType_CORRUPT})
}

func (c *connection) sendAlarmRequest(ctx context.Context, action pb.AlarmRequest_AlarmAction, id changes.FenceID) (*pb.AlarmResponse, error) {
	return callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) (*pb.AlarmResponse, error) {
		if action != pb.AlarmRequest_GET {
			// The read fails on a member of another cluster.
			if _, err := readHeader(ctx, member, 0); err != nil {
				return nil, err
			}
		}
		return callAlarm(ctx, member, action, id)
	})
}

func (f fence) isListedIn(response *pb.AlarmResponse) bool {
	return slices.ContainsFunc(response.GetAlarms(), func(alarm *pb.AlarmMember) bool { return alarm.MemberID == uint64(f.id) })
}

// activate reports isPending if one of its requests can still take effect, and so raise the fence again after its removal.
func (f fence) activate(ctx context.Context) (isPending bool, _ error) {
	sentCount := 0
	_, err := callUnary(ctx, f.source.connection, func(ctx context.Context, member *grpc.ClientConn) (*pb.AlarmResponse, error) {
		// This call fails on a member of another cluster. It finds the fence if a Levee member has closed the connection of the last attempt.
		if response, err := callAlarm(ctx, member, pb.AlarmRequest_GET, 0); err != nil || f.isListedIn(response) {
			return response, err
		}
		sentCount++
		response, err := callAlarm(ctx, member, pb.AlarmRequest_ACTIVATE, f.id)
		if isTokenError(err) {
			sentCount--
		}
		return response, err
	})
	return sentCount > 1 || sentCount == 1 && err != nil, err
}

func (f fence) remove(ctx context.Context) error {
	_, err := f.source.sendAlarmRequest(ctx, pb.AlarmRequest_DEACTIVATE, f.id)
	return err
}

// removeAbandoned removes the fences of earlier sessions, which can no longer promote the target.
func (f fence) removeAbandoned(ctx context.Context) error {
	response, err := f.source.sendAlarmRequest(ctx, pb.AlarmRequest_GET, 0)
	for _, alarm := range response.GetAlarms() {
		if err == nil && changes.FenceID(alarm.MemberID).Precedes(f.id) {
			f.source.reporter.reportStepf("removing the fence that an interrupted cutover has left in the source")
			err = fence{source: f.source, id: changes.FenceID(alarm.MemberID)}.remove(ctx)
		}
	}
	return err
}

// verify checks that the source rejects writes, and that f is the only cause.
func (f fence) verify(ctx context.Context) error {
	response, err := f.source.sendAlarmRequest(ctx, pb.AlarmRequest_GET, 0)
	if err != nil {
		return err
	}
	for _, alarm := range response.Alarms {
		if alarm.MemberID != uint64(f.id) {
			return fmt.Errorf("the source has a CORRUPT alarm for member %x: it is damaged, or another cluster serves in its place", alarm.MemberID)
		}
	}
	return f.checkEnforced(ctx)
}

// isFenced reports whether the source had a CORRUPT alarm at some time during the call. Unlike the call Alarm, it adds no entry to etcd's log.
func (s *source) isFenced(ctx context.Context) (bool, error) {
	return callUnary(ctx, s.connection, func(ctx context.Context, member *grpc.ClientConn) (bool, error) {
		if _, err := readHeader(ctx, member, 0); err != nil {
			return false, err
		}
		response, err := pb.NewMaintenanceClient(member).Status(ctx, &pb.StatusRequest{})
		return slices.ContainsFunc(response.GetErrors(), func(text string) bool { return strings.Contains(text, pb.AlarmType_CORRUPT.String()) }), err
	})
}

// checkEnforced returns errFenceRemoved if the source accepts writes. etcd 3.5 stops enforcing the alarm when a NOSPACE alarm changes.
func (f fence) checkEnforced(ctx context.Context) error {
	if f.source.isLevee {
		response, err := f.source.sendAlarmRequest(ctx, pb.AlarmRequest_GET, 0)
		if err == nil && !f.isListedIn(response) {
			return errFenceRemoved
		}
		return err
	}
	_, err := callUnary(ctx, f.source.connection, func(ctx context.Context, member *grpc.ClientConn) (*pb.DeleteRangeResponse, error) {
		// The range is empty.
		return pb.NewKVClient(member).DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte{1}, RangeEnd: []byte{1}})
	})
	if err == nil {
		return errFenceRemoved
	} else if !errors.Is(err, rpctypes.ErrGRPCCorrupt) {
		return err
	}
	return nil
}

// FenceCluster raises a fence that belongs to no session, and returns the cluster's last revision.
func FenceCluster(ctx context.Context, cluster Cluster, output io.Writer) (mvcc.Revision, error) {
	selection := SelectCluster(ctx, cluster, connectTimeout)
	c, err := selection.openConnection(cluster, output)
	if err != nil {
		return 0, err
	}
	defer c.close()
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	if !selection.HasLatestWrites() {
		return 0, fmt.Errorf("--endpoints names %s, so another cluster can keep accepting writes: list only the members of the cluster that serves", selection.DescribeCluster())
	}
	response, err := c.sendAlarmRequest(ctx, pb.AlarmRequest_ACTIVATE, 0)
	return mvcc.Revision(response.GetHeader().GetRevision()), err
}
