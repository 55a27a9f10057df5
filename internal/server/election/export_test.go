package election

import (
	"context"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/activity"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/election/v3electionpb"
)

var NewCleanup = newCleanup

// anonymousStream has the methods that a call without a watch uses.
type anonymousStream struct{ api.Stream }

func (anonymousStream) GetClientID() budget.ClientID { return 0 }
func (anonymousStream) GetClient() *activity.Client  { return nil }
func (anonymousStream) GetMetadata(string) []string  { return nil }
func (anonymousStream) GetCertificateName() string   { return "" }

// AcquireName runs the first steps of a Campaign on methods, and repeats a failed cleanup once.
func AcquireName(ctx context.Context, methods []api.Method, request *v3electionpb.CampaignRequest) error {
	service := NewService(methods)
	_, _, err := call{service: service, stream: anonymousStream{}, ctx: ctx}.acquireName(request.Name, request.Value, request.Lease, errNotLeader)
	service.executeCleanups(context.WithoutCancel(ctx))
	return err
}
