package clients

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/workload"
)

// tenantProbePollInterval is the resolution of TenantProbe.Duration.
const tenantProbePollInterval = 10 * time.Millisecond

// TenantProbeRequest describes one restart of a controller that presents Config.Certificate.
type TenantProbeRequest struct {
	Config      Config
	Range       workload.KeyRange
	MemberIndex int
}

// TenantProbe is the result of a TenantProbeRequest.
type TenantProbe struct {
	// Duration ends when the watch has every write that was acknowledged before the end of the list.
	Duration time.Duration
	Records  ReaderResult
}

// SetTenantPriority creates the tenant name through Levee's own service.
func (c Config) SetTenantPriority(ctx context.Context, name, priority string) error {
	client, err := c.DialAllMembers()
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }() // The error is only the cancellation.
	change := wrapperspb.String(fmt.Sprintf(`{"name":%q,"priority":%q}`, name, priority))
	return client.ActiveConnection().Invoke(ctx, "/levee.Tenants/Change", change, &wrapperspb.StringValue{})
}

// ProbeTenant connects with clientv3, lists the range and watches it.
func (s *Service) ProbeTenant(request TenantProbeRequest, probe *TenantProbe) error {
	config := request.Config
	config.Endpoints = config.GetControllerEndpoints()
	group := newReaderGroup(s.ctx, config)
	group.firstIndex = request.MemberIndex
	startTime := group.clock.GetTime()
	added := &connection{dial: func(preferredIndex int) (*clientv3.Client, error) { return config.DialOneMember(preferredIndex) }}
	if err := group.addConnection("tenant probe", added, []workload.Reader{{Range: request.Range}}); err != nil {
		return err
	}
	group.tasks.Go(func() { added.readers[0].mirrorRange(group.ctx, 0) })
	err := added.readers[0].waitUntilCurrent(group.ctx)
	probe.Duration = group.clock.GetTime() - startTime
	probe.Records = group.stopReaders()
	return err
}

// waitUntilCurrent also returns after a wrong answer.
func (r *reader) waitUntilCurrent(ctx context.Context) error {
	var requiredRevision int64
	for !r.group.problems.hasViolation() {
		client, revision := r.connection.getClient(), r.watchRevision.Load()
		// After an error of either call, the reader replaces the client.
		if requiredRevision == 0 && r.firstListTime.Load() != 0 {
			if response, err := client.Get(ctx, r.group.keyspace.Root); err == nil {
				requiredRevision = response.Header.Revision
			}
		}
		if requiredRevision != 0 && revision >= requiredRevision {
			break
		} else if revision != 0 {
			_ = client.RequestProgress(ctx)
		}
		if err := wait.SleepFor(ctx, tenantProbePollInterval); err != nil {
			return err
		}
	}
	return nil
}
