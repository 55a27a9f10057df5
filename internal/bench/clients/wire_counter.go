package clients

import (
	"context"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/stats"
)

// wireCounter is a stats.Handler that counts the bytes of responses before their decompression.
type wireCounter struct{ listBytes, watchBytes atomic.Int64 }

type counterKey struct{}

func (c *wireCounter) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	if info.FullMethodName == pb.Watch_Watch_FullMethodName {
		return context.WithValue(ctx, counterKey{}, &c.watchBytes)
	}
	return context.WithValue(ctx, counterKey{}, &c.listBytes)
}

func (*wireCounter) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if payload, isPayload := event.(*stats.InPayload); isPayload {
		ctx.Value(counterKey{}).(*atomic.Int64).Add(int64(payload.WireLength))
	}
}

func (*wireCounter) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }

func (*wireCounter) HandleConn(context.Context, stats.ConnStats) {}
