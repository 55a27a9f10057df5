package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"levee.example/levee/internal/tools/localcluster"
)

// joinCluster adds a learner and promotes it, as kubeadm does. It runs beside
// the sampling, so it uses only the concurrency-safe parts of the session.
func (r *catchUpRun) joinCluster(ctx context.Context) error {
	leader, followers, err := findRoles(ctx, r.cluster)
	if err != nil {
		return err
	}
	leaderStatus, err := leader.GetStatus(ctx)
	if err != nil {
		return err
	}
	if r.member, err = r.cluster.AddMember(ctx, true); err != nil {
		return err
	}
	r.logProgress("added %s as a learner", r.member.Name)
	if r.options.Interruption != InterruptionNone {
		if err := r.waitForTransfer(ctx, leaderStatus.RaftAppliedIndex); err != nil {
			return err
		}
		r.logProgress("interrupting the transfer: %s", r.options.Interruption)
		switch r.options.Interruption {
		case InterruptionKillSender:
			err = errors.Join(leader.Kill(), leader.Start())
		case InterruptionKillReceiver:
			err = errors.Join(r.member.Kill(), r.member.Start())
		default:
			err = r.cluster.MoveLeader(ctx, followers[0])
		}
		if err != nil {
			return err
		}
	}
	return r.cluster.PromoteMember(ctx, r.member)
}

// waitForTransfer waits until the new member has written a quarter of the
// compressed data. It fails if the member has applied leaderIndex by then,
// because an interruption would test nothing.
func (r *catchUpRun) waitForTransfer(ctx context.Context, leaderIndex uint64) error {
	traffic := r.options.Traffic
	thresholdBytes := int64(float64(traffic.ObjectCount*traffic.MeanObjectSizeBytes) / traffic.CompressionRatio / 4)
	for {
		usage, err := r.member.GetUsage()
		if err = errors.Join(err, r.member.GetExitError()); err != nil {
			return err
		}
		if usage.DiskWriteBytes >= thresholdBytes {
			break
		}
		if err := r.clock.SleepUntil(ctx, r.clock.GetTime()+10*time.Millisecond); err != nil {
			return fmt.Errorf("%s wrote only %d of %d bytes: %w", r.member.Name, usage.DiskWriteBytes, thresholdBytes, err)
		}
	}
	// A member that is still receiving its state may not answer at all.
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	if status, err := r.member.GetStatus(ctx); err == nil && status.RaftAppliedIndex >= leaderIndex {
		return errors.New("the transfer ended before it could be interrupted: use more objects")
	}
	return nil
}

// countSentSnapshots returns nil if no member exports a snapshot counter, which
// for etcd means that none has sent a snapshot.
func countSentSnapshots(ctx context.Context, cluster *localcluster.Cluster) (*int, error) {
	var total *int
	for _, member := range cluster.GetMembers() {
		families, err := readMetrics(ctx, http.DefaultClient, member.ClientURL)
		if err != nil {
			return nil, fmt.Errorf("read the metrics of %s: %w", member.Name, err)
		}
		for _, name := range []string{"levee_snapshots_sent_total", "etcd_network_snapshot_send_success"} {
			if families[name] != nil {
				total = cmp.Or(total, new(0))
				*total += int(families.SumSeries(name))
				break
			}
		}
	}
	return total, nil
}
