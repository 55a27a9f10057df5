package election

import (
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/server/election/v3electionpb"
)

// These errors have etcd's texts, by which jetcd recognizes them.
var (
	errNotLeader        = errors.New("election: not leader")
	errNoLeader         = errors.New("election: no leader")
	errMissingLeaderKey = errors.New(`"leader" field must be provided`)
)

func (c call) runCampaign(request *v3electionpb.CampaignRequest) error {
	leader, header, err := c.acquireName(request.Name, request.Value, request.Lease, errNotLeader)
	if err != nil {
		return err
	}
	return c.stream.Send(&v3electionpb.CampaignResponse{Header: header, Leader: leader})
}

func (c call) proclaimValue(request *v3electionpb.ProclaimRequest) error {
	leader := request.Leader
	if leader == nil {
		return errMissingLeaderKey
	}
	leaseID, err := c.resolveLease(leader.Lease)
	if err != nil {
		return err
	}
	response, err := c.executeTxn(&pb.TxnRequest{
		Compare: newCreateRevisionCompare(leader.Key, leader.Rev), Success: []*pb.RequestOp{newPutOperation(leader.Key, request.Value, leaseID)},
	})
	if err != nil {
		return err
	} else if !response.Succeeded {
		return errNotLeader
	}
	return c.stream.Send(&v3electionpb.ProclaimResponse{Header: response.Header})
}

func (c call) resignLeadership(request *v3electionpb.ResignRequest) error {
	leader := request.Leader
	if leader == nil {
		return errMissingLeaderKey
	}
	response, err := c.executeTxn(newDeletion(leader.Key, newCreateRevisionCompare(leader.Key, leader.Rev)))
	if err != nil {
		return err
	}
	return c.stream.Send(&v3electionpb.ResignResponse{Header: response.Header})
}

func (c call) sendLeader(request *v3electionpb.LeaderRequest) error {
	leaderKey, _, err := c.sendCurrentLeader(request.Name)
	if err == nil && leaderKey == nil {
		return errNoLeader
	}
	return err
}

// sendCurrentLeader sends nothing, and returns a nil leaderKey, if name has no leader at revision.
func (c call) sendCurrentLeader(name []byte) (leaderKey []byte, revision int64, err error) {
	err = invokeMethod(c, pb.KV_Range_FullMethodName, newQueueRange(name, pb.RangeRequest_ASCEND), func(response *pb.RangeResponse) error {
		if revision = response.Header.Revision; len(response.Kvs) == 0 {
			return nil
		}
		leaderKey = response.Kvs[0].Key
		return c.stream.Send(&v3electionpb.LeaderResponse{Header: response.Header, Kv: response.Kvs[0]})
	})
	return leaderKey, revision, err
}

func (c call) observeLeaders(request *v3electionpb.LeaderRequest) (err error) {
	for err == nil {
		err = c.observeNextLeader(request.Name)
	}
	return err
}

// observeNextLeader sends the values of one leader, until its key is deleted.
func (c call) observeNextLeader(name []byte) error {
	leaderKey, revision, err := c.sendCurrentLeader(name)
	if err == nil && leaderKey == nil {
		queue := newQueueRange(name, pb.RangeRequest_ASCEND)
		// The range is empty at revision, so its first event creates the leader. The next watch starts with that event.
		err = c.watchEvents(&pb.WatchCreateRequest{Key: queue.Key, RangeEnd: queue.RangeEnd, StartRevision: revision + 1}, func(_ *pb.ResponseHeader, event *mvccpb.Event) error {
			leaderKey, revision = event.Kv.Key, event.Kv.ModRevision-1
			return errEndWatch
		})
	}
	if err != nil || leaderKey == nil {
		return err
	}
	return c.watchEvents(&pb.WatchCreateRequest{Key: leaderKey, StartRevision: revision + 1}, func(header *pb.ResponseHeader, event *mvccpb.Event) error {
		if event.Type == mvccpb.Event_DELETE {
			return errEndWatch
		}
		return c.stream.Send(&v3electionpb.LeaderResponse{Header: header, Kv: event.Kv})
	})
}
