package migration

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
)

// tokenTracker records which clusters have answered the last login and the last stream of a client that has one watch.
type tokenTracker struct {
	sourceID uint64
	// etcdEndpoints is empty unless the source is etcd. hasEtcdFailedLogin means that one of them has answered the last login with an error.
	etcdEndpoints      []string
	hasEtcdFailedLogin atomic.Bool
	// These are cluster IDs. responderID is zero until the stream has a response.
	issuerID, responderID atomic.Uint64
}

func (k *tokenTracker) getDialOptions() []grpc.DialOption {
	recordLogin := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		var member peer.Peer
		err := invoke(ctx, method, request, response, connection, append(options, grpc.Peer(&member))...)
		k.hasEtcdFailedLogin.Store(err != nil && slices.Contains(k.etcdEndpoints, fmt.Sprint("http://", member.Addr)))
		if token, isLogin := response.(*pb.AuthenticateResponse); isLogin && err == nil {
			k.issuerID.Store(token.GetHeader().GetClusterId())
		}
		return err
	}
	trackStream := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		k.responderID.Store(0)
		stream, err := openStream(ctx, description, connection, method, options...)
		if err != nil {
			return nil, err
		}
		return trackedStream{ClientStream: stream, tracker: k}, nil
	}
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(recordLogin), grpc.WithChainStreamInterceptor(trackStream)}
}

// isRefusalOfStandbyToken reports whether err, which may be nil, is the known issue of a watch with the standby's token.
func (k *tokenTracker) isRefusalOfStandbyToken(err error) bool {
	issuerID := k.issuerID.Load()
	return err != nil && strings.Contains(err.Error(), rpctypes.ErrInvalidAuthToken.Error()) && issuerID != 0 && issuerID != k.sourceID && k.responderID.Load() == k.sourceID
}

// isEtcdLoginFailure reports whether err, which may be nil, is one with which etcd also ends watches without a migration:
// it has failed the login in an election, or has refused its own token.
func (k *tokenTracker) isEtcdLoginFailure(err error) bool {
	hasCause := func(cause error) bool { return err != nil && strings.Contains(err.Error(), cause.Error()) }
	if k.hasEtcdFailedLogin.Load() {
		return hasCause(rpctypes.ErrTimeout) || hasCause(rpctypes.ErrLeaderChanged)
	}
	return len(k.etcdEndpoints) > 0 && hasCause(rpctypes.ErrInvalidAuthToken) && k.issuerID.Load() == k.sourceID && k.responderID.Load() == k.sourceID
}

func (k *tokenTracker) describeClusters() string {
	return fmt.Sprintf("the source is cluster %x, the last token is from %x, and the stream's last response from %x", k.sourceID, k.issuerID.Load(), k.responderID.Load())
}

type trackedStream struct {
	grpc.ClientStream
	tracker *tokenTracker
}

func (s trackedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if response, isWatch := message.(*pb.WatchResponse); isWatch && err == nil {
		s.tracker.responderID.Store(response.GetHeader().GetClusterId())
	}
	return err
}
