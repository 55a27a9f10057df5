package api

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/stack"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/activity"
	"levee.example/levee/internal/server/rpc"
)

// leaderlessTimeoutCount is the number of election timeouts without a leader
// after which calls that require one fail.
const leaderlessTimeoutCount = 3

// methodClass selects a method's memory pools and the error of a refusal.
type methodClass int

const (
	readClass methodClass = iota
	writeClass
	watchClass
	// controlClass is the reserve for administration, renewalClass that for lease renewals, and healthClass that for health checks.
	controlClass
	renewalClass
	healthClass
)

func (s *Server) getPools(class methodClass) budget.RequestPools {
	return [...]budget.RequestPools{
		readClass: s.Plan.Reads, writeClass: s.Plan.Writes, watchClass: s.Plan.Watches,
		controlClass: s.Plan.Control, renewalClass: s.Plan.Renewals, healthClass: s.Plan.Health,
	}[class]
}

// Method is one RPC.
type Method struct {
	// Method describes it to the gRPC server.
	rpc.Method
	// Serve handles one call of any transport. MapError converts its result to a status.
	Serve func(Stream) error
	// Redirect precedes a unary call that consists of calls to Serve. After its error, clientv3 tries another member.
	Redirect func(Stream) error
}

// newMethod adds what all methods share: handle runs only while the member may
// answer clients, and its error is converted to etcd's. Unlike with the other constructors, handle must authorize its caller.
func (s *Server) newMethod(fullName string, kind rpc.MethodKind, class methodClass, handle func(Stream) error) Method {
	serveCall := func(stream Stream) error {
		if class == readClass {
			stack.GrowTo16KiB()
		} else {
			stack.GrowTo8KiB()
		}
		if err := s.refuseDuringDispute(fullName, stream); err != nil {
			if fullName == pb.Watch_Watch_FullMethodName {
				waitForWatchRequest(stream)
			}
			return err
		}
		requiresLeader := requestsLeader(stream) && !isAuthenticationOfClientV3(fullName, stream)
		// A renewal waits for the leader by itself, and can be redirected meanwhile.
		if requiresLeader && (class != renewalClass || !isClientV3(stream) || s.leaderPresence.getContext().Err() != nil) {
			if err := s.waitForLeader(stream.Context()); err != nil {
				return err
			}
		}
		stream, err := s.redirectCall(fullName, stream)
		if err != nil {
			return err
		}
		if kind == rpc.Bidirectional {
			if err := s.admitStream(stream, class, requiresLeader); err != nil {
				return err
			}
		} else if !isAnsweredWhileWaiting(fullName) {
			if err := s.Node.WaitServing(stream.Context()); err != nil {
				return err
			}
		}
		if err := s.newPhaseGuard(fullName, stream).checkCall(); err != nil {
			return err
		}
		// A watch stream ends itself, because it reports its progress first.
		if kind != rpc.Unary && fullName != pb.Watch_Watch_FullMethodName {
			stream.InterruptAfter(s.getLifetime(requiresLeader), s.getInterruptionError)
		}
		return handle(stream)
	}
	serve := func(stream Stream) error {
		err := s.divertInvalidToken(stream, s.redirectUnconfirmedCall(fullName, stream, serveCall(stream)))
		if err == nil && fullName == pb.KV_Range_FullMethodName {
			s.recordAnsweredRange(stream)
		} else if fullName == pb.KV_Range_FullMethodName {
			s.paceRangeRefusal(stream, err)
		}
		if isAuthenticationOfClientV3(fullName, stream) {
			return s.redirectAuthentication(stream, err)
		}
		return err
	}
	return Method{Serve: serve, Redirect: s.redirectCompositeCall, Method: rpc.Method{
		FullName:      fullName,
		Kind:          kind,
		Pools:         s.getPools(class),
		IsReadOnly:    class == readClass,
		HasLargeStack: class == readClass,
		SendsEvents:   class == watchClass,
		// A client keeps its watches on one stream, and its lease renewals on another.
		IsReservedPerConnection: kind == rpc.Bidirectional,
		GetDiversionError:       s.getDiversionFunction(fullName),
		MapError:                func(err error) error { return convertError(err, class) },
		GetOutcome:              func(err error) activity.Outcome { return classifyOutcome(fullName, kind, err) },
		Handle:                  func(stream *rpc.Stream) error { return serve(stream) },
	}}
}

// messagePointer constrains a type parameter to the pointer to a protobuf message.
type messagePointer[Message any] interface {
	*Message
	proto.Message
}

// newRequestMethod describes a method that receives one request and writes its
// own responses. The request stays reserved until handle returns.
func newRequestMethod[Request any, Pointer messagePointer[Request]](
	s *Server, fullName string, kind rpc.MethodKind, class methodClass, handle func(Stream, Pointer) error,
) Method {
	return s.newMethod(fullName, kind, class, func(stream Stream) error {
		request := Pointer(new(Request))
		reservation, err := stream.Receive(request)
		if err != nil {
			return err
		}
		defer reservation.Release()
		if stream, err = s.guardRequest(fullName, stream, request); err == nil {
			err = handle(stream, request)
		}
		err = preferPhaseRefusal(stream, err)
		if guarded, isGuarded := stream.(*guardedStream); isGuarded {
			guarded.session.auditRequest(request, err)
		}
		return err
	})
}

// newUnaryMethod describes a method with one request and one small response.
func newUnaryMethod[Request any, Pointer messagePointer[Request], Response proto.Message](
	s *Server, fullName string, class methodClass, handle func(context.Context, Pointer) (Response, error),
) Method {
	return newUnaryMethodWithSender(s, fullName, class, handle, func(stream Stream, response Response) error { return stream.Send(response) })
}

// newUnaryMethodWithSender describes a method with one request, which is released before send answers with the result of handle.
func newUnaryMethodWithSender[Request any, Pointer messagePointer[Request], Response any](
	s *Server, fullName string, class methodClass, handle func(context.Context, Pointer) (Response, error), send func(Stream, Response) error,
) Method {
	return s.newMethod(fullName, rpc.Unary, class, func(stream Stream) error {
		request := Pointer(new(Request))
		reservation, err := stream.Receive(request)
		if err != nil {
			return err
		}
		var response Response
		err = s.runAuthorized(stream, request, func(ctx context.Context) (err error) {
			response, err = handle(ctx, request)
			return err
		})
		reservation.Release()
		if err != nil {
			return err
		}
		return send(stream, response)
	})
}

// getLifetime returns a context that ends when the member stops, or when the
// client requires a leader and there is none. A watch would otherwise hang on a
// member that is cut off.
func (s *Server) getLifetime(requiresLeader bool) context.Context {
	if requiresLeader {
		return s.leaderPresence.getContext()
	}
	return s.stopping
}

// waitForLeader waits out an election. clientv3 resumes its watches on another
// member as soon as the leader's process exits, and ErrGRPCNoLeader would end
// them for good: kube-apiserver would then list every resource again.
func (s *Server) waitForLeader(ctx context.Context) error {
	for {
		presence := s.leaderPresence.getContext()
		leader, _, changed := s.Node.GetLeadership()
		if leader != 0 {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-presence.Done():
			return s.getInterruptionError()
		}
	}
}

// getInterruptionError returns the error of a call that s.stopping or s.leaderPresence has ended.
func (s *Server) getInterruptionError() error {
	if s.stopping.Err() != nil {
		return rpctypes.ErrGRPCStopped
	}
	return rpctypes.ErrGRPCNoLeader
}

// monitorLeader ends leaderPresence after a long period without a leader, and renews it when there is one again.
func (s *Server) monitorLeader() {
	// timeout is nil while there is a leader.
	var timeout <-chan time.Time
	for {
		leader, _, changed := s.Node.GetLeadership()
		if leader != 0 {
			if s.leaderPresence.getContext().Err() != nil {
				s.leaderPresence.renewContext(s.stopping)
			}
			timeout = nil
		} else if timeout == nil {
			s.redirection.redirectRenewalsIfDelayed()
			timeout = time.After(leaderlessTimeoutCount * s.ElectionTimeout)
		}
		select {
		case <-changed:
		case <-timeout:
			s.leaderPresence.cancel()
		case <-s.stopping.Done():
			return
		}
	}
}
