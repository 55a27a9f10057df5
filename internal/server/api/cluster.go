package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/replication/consensus"
)

func (s *Server) getClusterMethods() []Method {
	return []Method{
		newUnaryMethod(s, pb.Cluster_MemberAdd_FullMethodName, controlClass, s.addMember),
		newUnaryMethod(s, pb.Cluster_MemberRemove_FullMethodName, controlClass, s.removeMember),
		newUnaryMethod(s, pb.Cluster_MemberUpdate_FullMethodName, controlClass, s.updateMember),
		newUnaryMethod(s, pb.Cluster_MemberPromote_FullMethodName, controlClass, s.promoteMember),
		newReportMethod(s, pb.Cluster_MemberList_FullMethodName, s.listMembers),
	}
}

func (s *Server) addMember(ctx context.Context, request *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	member, err := s.Node.AddMember(ctx, request.PeerURLs, request.IsLearner)
	if err != nil {
		return nil, err
	}
	return &pb.MemberAddResponse{Header: s.newCurrentHeader(), Member: convertMember(member), Members: s.getMembers()}, nil
}

func (s *Server) removeMember(ctx context.Context, request *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	if err := s.Node.RemoveMember(ctx, consensus.NodeID(request.ID)); err != nil {
		return nil, err
	}
	return &pb.MemberRemoveResponse{Header: s.newCurrentHeader(), Members: s.getMembers()}, nil
}

func (s *Server) updateMember(ctx context.Context, request *pb.MemberUpdateRequest) (*pb.MemberUpdateResponse, error) {
	if err := s.Node.UpdateMember(ctx, consensus.NodeID(request.ID), request.PeerURLs); err != nil {
		return nil, err
	}
	return &pb.MemberUpdateResponse{Header: s.newCurrentHeader(), Members: s.getMembers()}, nil
}

func (s *Server) promoteMember(ctx context.Context, request *pb.MemberPromoteRequest) (*pb.MemberPromoteResponse, error) {
	if err := s.Node.PromoteMember(ctx, consensus.NodeID(request.ID)); err != nil {
		return nil, err
	}
	s.metrics.promotions.Inc()
	return &pb.MemberPromoteResponse{Header: s.newCurrentHeader(), Members: s.getMembers()}, nil
}

func (s *Server) listMembers(ctx context.Context, request *pb.MemberListRequest) (buildFunction, error) {
	if request.Linearizable {
		if err := s.Node.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
	}
	return func() (proto.Message, error) {
		return &pb.MemberListResponse{Header: s.newCurrentHeader(), Members: s.getMembers()}, nil
	}, nil
}

func (s *Server) getMembers() (members []*pb.Member) {
	for _, member := range s.Node.GetMembers() {
		members = append(members, convertMember(member))
	}
	return members
}

func convertMember(member consensus.Member) *pb.Member {
	return &pb.Member{ID: uint64(member.ID), Name: member.Name, PeerURLs: member.PeerURLs, ClientURLs: member.ClientURLs, IsLearner: member.IsLearner}
}
