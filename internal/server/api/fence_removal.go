package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/write/changes"
)

// checkFenceRemoval lets only `levee migrate` remove the fence of a cutover, because `etcdctl alarm disarm` removes every alarm that it has listed.
// It does not depend on the active alarms, which a lagging member may lack.
func checkFenceRemoval(caller Caller, request any) error {
	alarm, _ := request.(*pb.AlarmRequest)
	if alarm.GetAction() != pb.AlarmRequest_DEACTIVATE || alarm.Alarm != pb.AlarmType_CORRUPT || !changes.FenceID(alarm.MemberID).IsValid() || getFollowRole(caller) != "" {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "levee: the CORRUPT alarm of member %x is the fence of a cutover's source: list only the members of the cluster that serves in --endpoints; "+
		"`levee migrate abort` ends an unfinished cutover, and `levee migrate unfence` one whose target is lost for good", alarm.MemberID)
}
