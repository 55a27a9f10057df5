package api

import (
	"context"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/rpc"
)

// getHealthMethods returns gRPC's health service. Like every method, these are
// answered only while the member serves, so the answer is always SERVING.
func (s *Server) getHealthMethods() []Method {
	return []Method{
		newUnaryMethod(s, healthpb.Health_Check_FullMethodName, healthClass, checkHealth),
		s.newMethod(healthpb.Health_Watch_FullMethodName, rpc.ServerStreaming, watchClass, watchHealth),
	}
}

func checkHealth(_ context.Context, request *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if request.Service != "" {
		return nil, status.Error(codes.NotFound, "unknown service")
	}
	return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}, nil
}

func watchHealth(stream Stream) error {
	var request healthpb.HealthCheckRequest
	reservation, err := stream.Receive(&request)
	if err != nil {
		return err
	}
	reservation.Release()
	response := &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}
	if request.Service != "" {
		response.Status = healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	}
	if err := stream.Send(response); err != nil {
		return err
	}
	return stream.KeepOpen()
}
