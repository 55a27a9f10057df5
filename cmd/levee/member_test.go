package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"levee.example/levee/internal/server/api"
)

type fixedMemberList struct {
	pb.UnimplementedClusterServer
	members []*pb.Member
}

func (l *fixedMemberList) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return &pb.MemberListResponse{Members: l.members}, nil
}

func TestDeclareLostSucceedsIfTheLeaderPrecedesAnEndpointOfRelease040(t *testing.T) {
	t.Parallel()
	grpcServer, mux := grpc.NewServer(), http.NewServeMux()
	pb.RegisterClusterServer(grpcServer, &fixedMemberList{members: []*pb.Member{{ID: 0xb1, Name: "listed"}}})
	mux.Handle("/", grpcServer)
	mux.HandleFunc(api.LostMembersPath, func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "remove member a1: member not found: ID a1; repeat the command for the members that are still listed", http.StatusConflict)
	})
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	output, err := runCommand(t, "member", "declare-lost", "--yes", "--endpoints", server.URL, "removed")
	require.NoError(t, err)
	require.Contains(t, output, "Removed removed.")
	for _, nameOrID := range []string{"listed", "b1"} {
		_, err = runCommand(t, "member", "declare-lost", "--yes", "--endpoints", server.URL, "removed", nameOrID)
		require.ErrorContains(t, err, "still listed")
	}
}
