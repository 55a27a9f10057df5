// Package election implements etcd's Lock and Election services. They call the KV, Lease and Watch handlers with the
// caller's credentials, and keep the keys of clientv3's concurrency package, so both kinds of client exclude each other.
package election

//go:generate go run generate.go

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/election/v3electionpb"
	"levee.example/levee/internal/server/election/v3lockpb"
	"levee.example/levee/internal/server/rpc"
)

// waitingCallBytes is the memory of a waiting call's localStream and watch stream, with coveredResponseBytes.
const waitingCallBytes = 16 << 10

// Service implements both services.
type Service struct {
	methodsByName map[string]api.Method
	cleanups      cleanupQueue
}

// NewService takes the methods of api.Server. The caller must run RetryCleanups.
func NewService(methods []api.Method) *Service {
	return &Service{methodsByName: api.IndexMethods(methods)}
}

// GetMethods returns the RPCs of both services.
func (s *Service) GetMethods() []api.Method {
	short, waiting := s.methodsByName[pb.KV_Txn_FullMethodName].Method, s.methodsByName[pb.Watch_Watch_FullMethodName].Method
	// The release of a lock is never refused for other writes.
	short.CheckBacklog = nil
	// Waiting calls take resident memory, so they cannot keep out the write that would end their wait.
	waiting.Kind, waiting.IsReservedPerConnection, waiting.Pools.Streams, waiting.Pools.IdleStreams = rpc.Unary, false, waiting.Pools.IdleStreams, nil
	streaming := waiting
	streaming.Kind = rpc.ServerStreaming
	return []api.Method{
		newMethod(s, v3lockpb.Lock_Lock_FullMethodName, waiting, call.acquireLock),
		newMethod(s, v3lockpb.Lock_Unlock_FullMethodName, short, call.releaseLock),
		newMethod(s, v3electionpb.Election_Campaign_FullMethodName, waiting, call.runCampaign),
		newMethod(s, v3electionpb.Election_Proclaim_FullMethodName, short, call.proclaimValue),
		newMethod(s, v3electionpb.Election_Resign_FullMethodName, short, call.resignLeadership),
		newMethod(s, v3electionpb.Election_Leader_FullMethodName, s.methodsByName[pb.KV_Range_FullMethodName].Method, call.sendLeader),
		newMethod(s, v3electionpb.Election_Observe_FullMethodName, streaming, call.observeLeaders),
	}
}

// newMethod describes a method with one request, and with the kind, the pools and the errors of template.
func newMethod[Request any, Pointer interface {
	*Request
	proto.Message
}](s *Service, fullName string, template rpc.Method, handle func(call, Pointer) error) api.Method {
	serve := func(stream api.Stream) error {
		if template.Kind == rpc.Unary {
			if err := s.methodsByName[pb.KV_Txn_FullMethodName].Redirect(stream); err != nil {
				return err
			}
		}
		request := Pointer(new(Request))
		received, err := stream.Receive(request)
		if err != nil {
			return err
		}
		defer received.Release()
		if pool := template.Pools.Streams; pool.IsResident() {
			sizeBytes := waitingCallBytes + int64(proto.Size(request))*budget.RequestExpansionFactor
			resident, isReserved := pool.TryReserve(stream.GetClientID(), sizeBytes)
			if !isReserved {
				return pool.Refuse(sizeBytes)
			}
			defer resident.Release()
			received.Release()
		}
		return handle(call{service: s, stream: stream, ctx: api.AttachSharedIdentity(stream.Context())}, request)
	}
	template.FullName, template.HasLargeStack = fullName, true
	template.Handle = func(stream *rpc.Stream) error { return serve(stream) }
	return api.Method{Method: template, Serve: serve}
}

// call is one RPC of a client. The calls that it makes for that client end with ctx.
type call struct {
	service *Service
	stream  api.Stream
	ctx     context.Context
}

// invokeMethod runs a handler of api.Server, and passes each response to consume, during which it is charged to the ledger.
func invokeMethod[Response any](c call, fullName string, request proto.Message, consume func(*Response) error) error {
	method := c.service.methodsByName[fullName]
	return serveLocally(c.ctx, c.stream, method, request, func(encoded []byte) error {
		response := new(Response)
		if err := proto.Unmarshal(encoded, any(response).(proto.Message)); err != nil {
			return err
		}
		return consume(response)
	})
}
