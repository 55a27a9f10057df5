package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/changes"
)

const (
	// formerSourceTimeout limits the calls to the source of a promoted target, which is usually stopped.
	formerSourceTimeout = 3 * time.Second
	// maxRenewalDurationWithoutSource exceeds the time for which renewUntilReplaced continues after the source's last answer.
	maxRenewalDurationWithoutSource = sessionTimeout + 2*renewalInterval
)

// ErrSourceAnswers reports a forced promotion of a cluster whose source still answers a running Follow or CutOver.
var ErrSourceAnswers = errors.New("nothing was changed, because the source still answers `levee migrate`, so both clusters would accept writes: " +
	"use `levee migrate cutover`, or stop the source first")

// ForcePromotion makes a following cluster serve without its source. It returns the last revision that was copied,
// and tells output whether the source can have later ones. confirm, which may be nil, can refuse the promotion beside a source that no cutover has fenced.
func ForcePromotion(ctx context.Context, cluster Cluster, output io.Writer, confirm func() error) (lastRevision mvcc.Revision, _ error) {
	target, err := openConnection(targetRole, cluster, &reporter{output: output})
	if err != nil {
		return 0, err
	}
	defer target.close()
	previous, err := target.identifyTarget(ctx)
	if err == nil && previous.Phase == changes.Streaming && confirm != nil {
		err = confirm()
	}
	if err == nil && previous.Phase == changes.Streaming {
		previous, err = target.waitForSourceSilence(ctx)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	if err == nil && previous.Phase == changes.Promoted {
		if err = target.checkPromotedUnfenced(ctx); err == nil {
			err = checkNoStandbyListed(ctx, cluster)
		}
	}
	status := previous
	// It starts no session, so a cutover that finds a later session and no promotion may remove its fence.
	for err == nil && (status.Phase == changes.Streaming || status.Phase == changes.Stopping) {
		previous = status
		status, err = target.executeRequest(ctx, changes.Request{Header: changes.Header{Action: changes.Promote, Session: status.Session}})
	}
	switch {
	case err != nil:
		return 0, err
	case status.Phase == changes.Independent:
		return 0, errors.New("the cluster follows no other cluster")
	case status.ReloadBaseRevision > 0:
		return 0, fmt.Errorf("the cluster cannot serve, because it has only a part of its source's snapshot; `levee migrate` with the same --work-dir loads the rest, "+
			"also without the source; if that directory is lost, `levee migrate promote --discard-reload` returns to revision %d", status.ReloadBaseRevision)
	case status.Phase == changes.Loading:
		return 0, errors.New("the cluster cannot serve, because it has only a part of its source's snapshot; " +
			"unless that is its first, `levee migrate` with the same --work-dir loads the rest, also without the source")
	case previous.Phase == changes.Stopping:
		target.reporter.reportStepf("a cutover had fenced the source at revision %d, and the target has every write up to the fence; this command cannot check what the source accepted later: "+
			"any change of etcd's users or roles is lost, and so is any write after its alarm was disarmed", status.Revision)
	case previous.Phase != changes.Promoted:
		target.reporter.reportStepf("any write that the source has acknowledged after revision %d is lost", getSourceRevision(status))
		if status.HasLaterUsers() {
			target.reporter.reportStepf("the users and roles are those of revision %d, so they may permit the read of a value that the source had removed by then; check the recent grants", status.UsersRevision)
		}
	}
	return getSourceRevision(status), nil
}

// waitForSourceSilence returns the status once the renewals of the session have ended, or the phase is not changes.Streaming.
// It returns ErrSourceAnswers if they continue for maxRenewalDurationWithoutSource. It compares no clocks of different machines.
func (c *connection) waitForSourceSilence(ctx context.Context) (changes.Status, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, maxRenewalDurationWithoutSource+connectTimeout, errConnectTimeout)
	defer cancel()
	status, err := c.readStatus(ctx)
	for startTime := time.Now(); err == nil && status.Phase == changes.Streaming; {
		previous, isSourceRequired := status, time.Since(startTime) > maxRenewalDurationWithoutSource
		if err = wait.SleepFor(ctx, 2*renewalInterval); err == nil {
			status, err = c.readStatus(ctx)
		}
		if err != nil || status.Session == previous.Session && status.RenewalCount == previous.RenewalCount {
			break
		} else if isSourceRequired && status.Phase == changes.Streaming {
			return status, ErrSourceAnswers
		}
	}
	return status, err
}

// checkNoStandbyListed requires that the first of the endpoints to answer was promoted earlier. That can be the source of the cluster to promote.
func checkNoStandbyListed(ctx context.Context, cluster Cluster) error {
	if len(cluster.Endpoints) == 1 {
		return nil
	}
	selection := SelectCluster(ctx, cluster, servingProbeTimeout)
	if slices.ContainsFunc(selection.clusters, func(identity clusterIdentity) bool { return identity.state == standbyCluster }) {
		return selection.checkSingleCluster()
	}
	return nil
}

// checkPromotedUnfenced returns an error if a promoted cluster has become the source of a later cutover.
func (c *connection) checkPromotedUnfenced(ctx context.Context) error {
	alarms, err := c.sendAlarmRequest(ctx, pb.AlarmRequest_GET, 0)
	if err == nil && len(alarms.Alarms) > 0 {
		return fmt.Errorf("the target was promoted earlier, and is fenced itself by the CORRUPT alarm of member %x: use a new target, and list only its members in --endpoints", alarms.Alarms[0].MemberID)
	}
	return err
}

// checkEarlierCutover returns an error unless a promoted target serves in place of the cluster at sourceConnection.
func (m *migration) checkEarlierCutover(ctx context.Context, sourceConnection *connection, status changes.Status) error {
	targetContext, cancel := context.WithTimeoutCause(ctx, connectTimeout, errConnectTimeout)
	defer cancel()
	if err := m.target.checkPromotedUnfenced(targetContext); err != nil {
		return err
	}
	sourceContext, cancel := context.WithTimeout(ctx, formerSourceTimeout)
	defer cancel()
	switch response, err := sourceConnection.readRange(sourceContext, &pb.RangeRequest{Key: lowestKey, CountOnly: true}); {
	case errors.Is(err, context.DeadlineExceeded):
		m.reporter.reportStepf("the target was promoted earlier as a copy of cluster %x; the source does not answer, so its ID was not compared", status.SourceClusterID)
		return nil
	case err != nil || response.Header.ClusterId == m.targetClusterID:
		return err
	case response.Header.ClusterId != status.SourceClusterID:
		return fmt.Errorf("the target was promoted earlier as a copy of cluster %x, and the source is cluster %x: use a new target", status.SourceClusterID, response.Header.ClusterId)
	}
	alarms, err := sourceConnection.sendAlarmRequest(targetContext, pb.AlarmRequest_GET, 0)
	if err == nil && len(alarms.Alarms) == 0 {
		return fmt.Errorf("the target was promoted at revision %d, and the source accepts writes too: stop one of them", status.Revision)
	}
	return err
}
