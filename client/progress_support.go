package client

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// An older etcd answers a progress request with its current revision, even if a watch still lacks earlier events.
// So this package requests progress only from a server that is known to order the answer after those events.

// orderedProgressKey is the metadata with which a watch stream asks for that guarantee, and in which Levee gives it.
const orderedProgressKey = "levee-ordered-progress"

func requestOrderedProgress(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, orderedProgressKey, "1")
}

// hasOrderedProgress waits for the response's metadata.
func hasOrderedProgress(stream grpc.ClientStream) bool {
	header, _ := stream.Header() // RecvMsg returns the same error.
	return len(header[orderedProgressKey]) > 0
}

// checkOrderedProgress is hasOrderedProgress, and otherwise decides by the version of the server of connection.
func checkOrderedProgress(ctx context.Context, connection *grpc.ClientConn, stream grpc.ClientStream) bool {
	if hasOrderedProgress(stream) {
		return true
	}
	response, err := pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{})
	// No release without the guarantee checks permissions for Status.
	return status.Code(err) == codes.PermissionDenied || isVersionWithOrderedProgress(response.GetVersion())
}

// isVersionWithOrderedProgress has the minimum versions that kube-apiserver requires for progress requests.
func isVersionWithOrderedProgress(text string) bool {
	version := make([]int, 3)
	if _, err := fmt.Sscanf(text, "%d.%d.%d", &version[0], &version[1], &version[2]); err != nil {
		return false
	}
	return slices.Compare(version, []int{3, 5, 13}) >= 0 || slices.Compare(version, []int{3, 4, 31}) >= 0 && version[1] == 4
}
