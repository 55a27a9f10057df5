package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
)

const (
	// probeTimeout limits one request to a member that may be paused or down.
	probeTimeout = time.Second
	// membershipChangeTimeout limits one attempt to change the membership.
	membershipChangeTimeout = 10 * time.Second
	retryInterval           = 50 * time.Millisecond
)

// callMember runs call with a new connection to the member.
func callMember[T any](ctx context.Context, member *Member, timeout time.Duration, call func(context.Context, *clientv3.Client) (T, error)) (T, error) {
	tlsConfig, err := member.cluster.certificate.NewClientTLS()
	if err != nil {
		return *new(T), err
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, TLS: tlsConfig, Logger: zap.NewNop()})
	if err != nil {
		return *new(T), err
	}
	defer func() { _ = client.Close() }()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx, client)
}

// retryUntilDone calls attempt until it reports isDone or ctx ends, and returns its last error.
func retryUntilDone(ctx context.Context, attempt func() (isDone bool, err error)) error {
	for {
		isDone, err := attempt()
		if isDone {
			return err
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(retryInterval):
		}
	}
}

// GetStatus returns the member's Maintenance.Status, with a timeout of one second.
func (m *Member) GetStatus(ctx context.Context) (*pb.StatusResponse, error) {
	return callMember(ctx, m, probeTimeout, func(ctx context.Context, client *clientv3.Client) (*pb.StatusResponse, error) {
		return pb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
	})
}

// WaitUntilReady waits until the member serves a linearizable read. It fails at
// once if the member's process exits.
func (m *Member) WaitUntilReady(ctx context.Context) error {
	err := retryUntilDone(ctx, func() (bool, error) {
		if !m.IsRunning() {
			return true, errors.Join(errors.New("the member is not running"), m.GetExitError())
		}
		_, err := callMember(ctx, m, probeTimeout, func(ctx context.Context, client *clientv3.Client) (*pb.RangeResponse, error) {
			// Unlike client.Get, this does not wait out gRPC's reconnection backoff.
			return pb.NewKVClient(client.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte("health")})
		})
		return err == nil, err
	})
	if err != nil {
		return fmt.Errorf("wait for %s at %s: %w", m.Name, m.ClientURL, err)
	}
	return nil
}

// WaitUntilReady waits until every member serves a linearizable read.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range c.GetMembers() {
		group.Go(func() error { return member.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

// FindLeader waits until a member reports itself as the leader. If several do,
// it returns the one with the highest term.
func (c *Cluster) FindLeader(ctx context.Context) (leader *Member, err error) {
	err = retryUntilDone(ctx, func() (bool, error) {
		members := c.GetMembers()
		statuses := make([]*pb.StatusResponse, len(members))
		var group errgroup.Group
		for i, member := range members {
			group.Go(func() (err error) {
				statuses[i], err = member.GetStatus(ctx)
				return err
			})
		}
		err := group.Wait()
		var leaderTerm uint64
		for i, status := range statuses {
			if status.GetLeader() != 0 && status.GetLeader() == status.GetHeader().GetMemberId() && status.GetRaftTerm() >= leaderTerm {
				leader, leaderTerm = members[i], status.GetRaftTerm()
			}
		}
		if leader == nil {
			return false, errors.Join(errors.New("no member reports itself as the leader"), err)
		}
		return true, nil
	})
	return leader, err
}

// changeMembership calls change on the leader until it succeeds or ctx ends.
// change receives member's ID, or 0 if the cluster does not list the member, so
// that it can recognize an earlier attempt that succeeded after its timeout.
func (c *Cluster) changeMembership(ctx context.Context, member *Member, change func(context.Context, *clientv3.Client, uint64) error) error {
	return retryUntilDone(ctx, func() (bool, error) {
		leader, err := c.FindLeader(ctx)
		if err != nil {
			return false, err
		}
		return callMember(ctx, leader, membershipChangeTimeout, func(ctx context.Context, client *clientv3.Client) (bool, error) {
			response, err := client.MemberList(ctx)
			if err != nil {
				return false, err
			}
			var memberID uint64
			for _, listed := range response.Members {
				if slices.Contains(listed.PeerURLs, member.AdvertisePeerURL) {
					memberID = listed.ID
				}
			}
			err = change(ctx, client, memberID)
			return err == nil, err
		})
	})
}

// AddMember adds a new member to the cluster and starts its process. It retries
// until ctx ends, and does not wait until the member serves.
func (c *Cluster) AddMember(ctx context.Context, isLearner bool) (*Member, error) {
	member, err := c.createMember(false)
	if err != nil {
		return nil, err
	}
	member.initialCluster, member.initialClusterState = c.formatInitialCluster(), "existing"
	err = c.changeMembership(ctx, member, func(ctx context.Context, client *clientv3.Client, memberID uint64) (err error) {
		switch {
		case memberID != 0:
		case isLearner:
			_, err = client.MemberAddAsLearner(ctx, []string{member.AdvertisePeerURL})
		default:
			_, err = client.MemberAdd(ctx, []string{member.AdvertisePeerURL})
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("add %s: %w", member.Name, err), member.close())
	}
	return member, member.Start()
}

// PromoteMember makes a learner a voter. It retries until ctx ends.
func (c *Cluster) PromoteMember(ctx context.Context, member *Member) error {
	return c.changeMembership(ctx, member, func(ctx context.Context, client *clientv3.Client, memberID uint64) error {
		if _, err := client.MemberPromote(ctx, memberID); !errors.Is(err, rpctypes.ErrMemberNotLearner) {
			return err
		}
		return nil
	})
}

// MoveLeader makes member the leader. It retries until ctx ends.
func (c *Cluster) MoveLeader(ctx context.Context, member *Member) error {
	return c.changeMembership(ctx, member, func(ctx context.Context, client *clientv3.Client, memberID uint64) error {
		_, err := client.MoveLeader(ctx, memberID)
		return err
	})
}

// RemoveMember removes member from the cluster and kills its process. It retries until ctx ends.
func (c *Cluster) RemoveMember(ctx context.Context, member *Member) error {
	err := c.changeMembership(ctx, member, func(ctx context.Context, client *clientv3.Client, memberID uint64) (err error) {
		if memberID != 0 {
			_, err = client.MemberRemove(ctx, memberID)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("remove %s: %w", member.Name, err)
	}
	return member.close()
}
