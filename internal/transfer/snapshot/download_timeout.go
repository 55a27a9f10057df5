package snapshot

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// DownloadStallTimeout is the longest wait for the next part of a backup. A member whose disk hangs still answers keepalive pings.
const DownloadStallTimeout = time.Minute

// LimitDownloadStalls ends a call of Maintenance.Snapshot with DeadlineExceeded if it waits for timeout after any response.
// The wait for the first one is unlimited, because a member queues backups.
func LimitDownloadStalls(timeout time.Duration) grpc.DialOption {
	return limitDownloadWaits(0, timeout)
}

// LimitDownloadStart ends a call of Maintenance.Snapshot if it waits for timeout before the first response.
// The error is no gRPC status, because clientv3 would repeat the call forever.
func LimitDownloadStart(timeout time.Duration) grpc.DialOption { return limitDownloadWaits(timeout, 0) }

// limitDownloadWaits takes zero for no limit.
func limitDownloadWaits(firstTimeout, laterTimeout time.Duration) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(
		ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		if method != pb.Maintenance_Snapshot_FullMethodName {
			return openStream(ctx, description, connection, method, options...)
		}
		ctx, cancel := context.WithCancel(ctx)
		stream, err := openStream(ctx, description, connection, method, options...)
		if err != nil {
			cancel()
			return nil, err
		}
		return &downloadStream{ClientStream: stream, timeout: firstTimeout, laterTimeout: laterTimeout, cancel: cancel}, nil
	})
}

type downloadStream struct {
	grpc.ClientStream
	// timeout applies to the next response.
	timeout, laterTimeout time.Duration
	hasResponse           bool
	cancel                context.CancelFunc
}

func (s *downloadStream) RecvMsg(response any) error {
	stopTimer := func() bool { return true }
	if s.timeout > 0 {
		stopTimer = time.AfterFunc(s.timeout, s.cancel).Stop
	}
	err := s.ClientStream.RecvMsg(response)
	if isExpired := !stopTimer(); isExpired && !s.hasResponse {
		err = fmt.Errorf("the member has not begun the backup within %s", s.timeout)
	} else if isExpired {
		err = status.Errorf(codes.DeadlineExceeded, "the member has sent no part of the backup for %s", s.timeout)
	}
	if s.timeout, s.hasResponse = s.laterTimeout, true; err != nil {
		s.cancel()
	}
	return err
}
