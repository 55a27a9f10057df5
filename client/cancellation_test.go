package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestCanceledWatchEndsMirrorOnlyForAPermanentReason(t *testing.T) {
	t.Parallel()
	for reason, expected := range map[string]error{
		"rpc error: code = Unavailable desc = error reading from server: EOF": errScriptEnded,
		"rpc error: code = Unimplemented desc = no such method":               status.Error(codes.Unimplemented, "no such method"),
		rpctypes.ErrTooManyRequests.Error():                                   errScriptEnded,
		rpctypes.ErrPermissionDenied.Error():                                  rpctypes.ErrPermissionDenied,
		rpctypes.ErrGRPCPermissionDenied.Error():                              rpctypes.ErrPermissionDenied,
	} {
		server := fragmentServer{createdHeader: scriptedHeader, streams: [][]*pb.WatchResponse{{{Canceled: true, CancelReason: reason}}}}
		_, err := server.runMirror(t)
		require.ErrorIs(t, err, expected, reason)
	}
}
