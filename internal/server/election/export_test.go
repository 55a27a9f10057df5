package election

import (
	"context"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/election/v3electionpb"
)

var NewCleanup = newCleanup

// AcquireName runs the first steps of a Campaign on methods.
func AcquireName(ctx context.Context, methods []api.Method, request *v3electionpb.CampaignRequest) error {
	_, _, err := call{service: NewService(methods), ctx: ctx}.acquireName(request.Name, request.Value, request.Lease, errNotLeader)
	return err
}
