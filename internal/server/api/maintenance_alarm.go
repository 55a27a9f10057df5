package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/write/apply"
)

func (s *Server) getAlarmMethods() []Method {
	return []Method{newReportMethod(s, pb.Maintenance_Alarm_FullMethodName, s.handleAlarm)}
}

func (s *Server) handleAlarm(ctx context.Context, request *pb.AlarmRequest) (buildFunction, error) {
	alarms, err := s.executeAlarmAction(ctx, request.Action, apply.Alarm{Type: request.Alarm, Member: consensus.NodeID(request.MemberID)})
	if err != nil {
		return nil, err
	}
	return func() (proto.Message, error) {
		response, listed := &pb.AlarmResponse{Header: s.newCurrentHeader()}, alarms
		if request.Action == pb.AlarmRequest_GET {
			listed = s.Executor.GetAlarms()
		}
		for _, alarm := range listed {
			if request.Alarm == pb.AlarmType_NONE || request.Alarm == alarm.Type {
				response.Alarms = append(response.Alarms, &pb.AlarmMember{MemberID: uint64(alarm.Member), Alarm: alarm.Type})
			}
		}
		return response, nil
	}, nil
}

// executeAlarmAction returns the alarms that the action changed.
func (s *Server) executeAlarmAction(ctx context.Context, action pb.AlarmRequest_AlarmAction, alarm apply.Alarm) (alarms []apply.Alarm, err error) {
	switch action {
	case pb.AlarmRequest_GET:
		err = s.Node.WaitLinearizable(ctx)
	case pb.AlarmRequest_ACTIVATE:
		if alarm.Type != pb.AlarmType_NONE {
			alarms, err = []apply.Alarm{alarm}, s.Executor.ActivateAlarm(ctx, alarm)
		}
	case pb.AlarmRequest_DEACTIVATE:
		var wasActive bool
		if wasActive, err = s.Executor.DeactivateAlarm(ctx, alarm); wasActive {
			alarms = []apply.Alarm{alarm}
		}
	default:
		err = status.Errorf(codes.InvalidArgument, "levee: unknown alarm action %d", action)
	}
	return alarms, err
}
