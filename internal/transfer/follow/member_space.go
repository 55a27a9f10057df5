package follow

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/write/changes"
)

const (
	// diskProbeTimeout limits the wait for the members of the target that are not in use.
	diskProbeTimeout = 2 * time.Second
	// maxProbeRoundCount limits the new connections by which a load balancer may reach further members.
	maxProbeRoundCount = 10
)

// memberSpace is one member's report of its quota and its disk.
type memberSpace struct {
	endpoint       string
	usage          *pb.StatusResponse
	availableBytes int64
	limits         targetLimits
}

// readMemberSpaces returns the reports of the members that answer at an endpoint or an advertised URL. There is at least one.
// With needsMajority, they include a majority of the voters, because a cluster raises NOSPACE once no majority has disk space.
func (c *connection) readMemberSpaces(ctx context.Context, needsMajority bool) ([]memberSpace, error) {
	first, err := callUnary(ctx, c, c.readMemberSpace)
	if err != nil {
		return nil, err
	}
	spaces := map[uint64]memberSpace{first.usage.Header.MemberId: first}
	for roundCount := 1; ; roundCount++ {
		all, members, err := c.openMemberConnections(ctx)
		if err != nil {
			return nil, err
		}
		maps.Copy(spaces, all.probeMemberSpaces(ctx))
		all.close()
		voters := slices.DeleteFunc(members, func(member *pb.Member) bool { return member.IsLearner })
		silent := slices.DeleteFunc(slices.Clone(voters), func(member *pb.Member) bool { return spaces[member.ID].usage != nil })
		if !needsMajority || 2*len(silent) < len(voters) {
			return slices.Collect(maps.Values(spaces)), nil
		} else if roundCount == maxProbeRoundCount {
			return nil, fmt.Errorf("a reload needs the free disk space of a majority of the target's %d voters, and %d do not answer, such as %s; "+
				"the target keeps its revision: add their addresses to --endpoints", len(voters), len(silent), silent[0].Name)
		}
	}
}

// probeMemberSpaces returns the reports that arrive within diskProbeTimeout, by member ID.
func (c *connection) probeMemberSpaces(ctx context.Context) map[uint64]memberSpace {
	ctx, cancel := context.WithTimeout(c.addRoleMetadata(ctx), diskProbeTimeout)
	defer cancel()
	var (
		probes sync.WaitGroup
		mutex  sync.Mutex
	)
	spaces := map[uint64]memberSpace{}
	for _, client := range c.clients {
		probes.Go(func() {
			// The caller counts the members that are missing.
			_ = c.runAttempt(ctx, client.ActiveConnection(), false, func(ctx context.Context, member *grpc.ClientConn) error {
				space, err := c.readMemberSpace(ctx, member)
				if err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					spaces[space.usage.Header.MemberId] = space
				}
				return err
			})
		})
	}
	probes.Wait()
	return spaces
}

func (c *connection) readMemberSpace(ctx context.Context, member *grpc.ClientConn) (memberSpace, error) {
	// The member has then applied every batch.
	if _, err := readHeader(ctx, member, 0); err != nil {
		return memberSpace{}, err
	}
	usage, err := pb.NewMaintenanceClient(member).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return memberSpace{}, err
	}
	limits, err := readTargetLimits(ctx, member)
	if err != nil {
		return memberSpace{}, err
	}
	availableBytes, err := readMemberLimit(ctx, member, changes.ReadDiskSpace)
	index := slices.IndexFunc(c.clients, func(client *clientv3.Client) bool { return client.ActiveConnection() == member })
	return memberSpace{endpoint: c.Endpoints[index], usage: usage, availableBytes: availableBytes, limits: limits}, err
}

// readRequestLimit returns the value for changes.Batcher.RequestLimitBytes.
func (c *connection) readRequestLimit(ctx context.Context) (int, error) {
	return callUnary(ctx, c, func(ctx context.Context, member *grpc.ClientConn) (int, error) {
		limitBytes, err := readMemberLimit(ctx, member, changes.ReadRequestLimit)
		return int(limitBytes), err
	})
}

// readMemberLimit sends an action whose result is a size.
func readMemberLimit(ctx context.Context, member *grpc.ClientConn, action changes.Action) (sizeBytes int64, _ error) {
	request, response := changes.Request{Header: changes.Header{Action: action}}, &wrapperspb.Int64Value{}
	err := member.Invoke(ctx, changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), response)
	return response.Value, err
}
