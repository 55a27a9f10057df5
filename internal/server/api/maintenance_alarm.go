package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/write/apply"
)

func (s *Server) getAlarmMethods() []Method {
	return []Method{newReportMethod(s, pb.Maintenance_Alarm_FullMethodName, s.handleAlarm)}
}

func (s *Server) handleAlarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	alarms, err := s.executeAlarmAction(ctx, request.Action, apply.Alarm{Type: request.Alarm, Member: consensus.NodeID(request.MemberID)})
	if err != nil {
		return nil, err
	}
	response := &pb.AlarmResponse{Header: s.newCurrentHeader()}
	for _, alarm := range alarms {
		response.Alarms = append(response.Alarms, &pb.AlarmMember{MemberID: uint64(alarm.Member), Alarm: alarm.Type})
	}
	return response, nil
}

// executeAlarmAction returns the alarms that the action selected or changed.
func (s *Server) executeAlarmAction(ctx context.Context, action pb.AlarmRequest_AlarmAction, alarm apply.Alarm) (alarms []apply.Alarm, err error) {
	switch action {
	case pb.AlarmRequest_GET:
		err = s.Node.WaitLinearizable(ctx)
		for _, active := range s.Executor.GetAlarms() {
			if alarm.Type == pb.AlarmType_NONE || alarm.Type == active.Type {
				alarms = append(alarms, active)
			}
		}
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
