package api

import (
	"context"

	"levee.example/levee/internal/server/rpc"
)

// newReportMethod describes a control method whose response grows with the alarms, the members or the tenants, and is large
// only if the call has had no effect. Such a response is refused instead of waiting for its memory. handle does all that can wait.
func newReportMethod[Request any, Pointer messagePointer[Request]](
	s *Server, fullName string, handle func(context.Context, Pointer) (buildFunction, error),
) Method {
	builder := newResponseBuilder(s.Plan.Control.Responses)
	return newRequestMethod(s, fullName, rpc.Unary, controlClass, func(stream Stream, request Pointer) error {
		var build buildFunction
		if err := stream.(*guardedStream).runWithPermit(func(ctx context.Context) (err error) {
			build, err = handle(ctx, request)
			return err
		}); err != nil {
			return err
		}
		return builder.sendResponse(stream, build)
	})
}
