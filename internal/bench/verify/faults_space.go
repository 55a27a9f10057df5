package verify

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	quotaBytes      = 96 << 20
	quotaValueBytes = 256 << 10
	// quotaKeyCount values are written between two compactions. With the objects,
	// the data and its history then stay below half of the quota.
	quotaKeyCount = 32
)

// fillDisks moves a minority, and some learners, to small file systems, and fills those.
func (i *injection) fillDisks() (err error) {
	if err := replaceCorruptDisks(i.ctx, i.testbed); err != nil {
		return err
	}
	members, disks := slices.Concat(i.drawMinority(), i.drawLearners()), map[*localcluster.Member]*testbed.SmallDisk{}
	for _, member := range members {
		if disks[member], err = testbed.MountDisk(member.DataDirectory + ".disk"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, disks[member].Close()) }()
	}
	moveData := func(move func(*testbed.SmallDisk, *localcluster.Member) error) error {
		err := i.testbed.KillMembers(members...)
		for member, disk := range disks {
			err = errors.Join(err, move(disk, member))
		}
		return errors.Join(err, i.testbed.StartMembers(members...))
	}
	defer func() { err = errors.Join(err, moveData((*testbed.SmallDisk).MoveDataOut)) }()
	if err = errors.Join(moveData((*testbed.SmallDisk).MoveDataIn), i.testbed.WaitUntilReady(i.ctx)); err == nil && members[0] == i.leader {
		err = i.testbed.MoveLeader(i.ctx, i.leader)
	}
	if err != nil {
		return err
	}
	discarded := findDiscardedData(members)
	err = i.holdFullDisks(members, disks)
	for _, disk := range disks {
		err = errors.Join(err, disk.FreeSpace())
	}
	if err == nil {
		i.describeStep("free the space")
		err = i.testbed.WaitUntilReady(i.ctx)
	}
	if current := findDiscardedData(members); !slices.Equal(current, discarded) {
		i.workload.session.RecordIncident(history.IncidentDiscardedData, fmt.Sprintf("a full disk left the directories %q", current))
	}
	return err
}

// findDiscardedData returns the directories into which members have moved data that they took for corrupt.
func findDiscardedData(members []*localcluster.Member) (paths []string) {
	for _, member := range members {
		matches, _ := filepath.Glob(filepath.Join(member.DataDirectory, "corrupt-*")) // The pattern is valid.
		paths = append(paths, matches...)
	}
	return paths
}

// holdFullDisks requires writes while the disks are full. Half of the time it also takes all space that a member frees.
func (i *injection) holdFullDisks(members []*localcluster.Member, disks map[*localcluster.Member]*testbed.SmallDisk) error {
	refills, restarts := i.random.IntN(2) == 0, i.random.IntN(3) == 0
	i.describeStep(map[bool]string{true: "keep filling the disk of", false: "fill the disk of"}[refills], members...)
	ctx, cancel := context.WithCancel(i.ctx)
	defer cancel()
	var fillers errgroup.Group
	for _, disk := range disks {
		if err := disk.FillSpace(); err != nil {
			return err
		}
		fillers.Go(func() (err error) {
			for refills && err == nil && wait.SleepFor(ctx, retryInterval) == nil {
				err = disk.FillSpace()
			}
			return err
		})
	}
	err := errors.Join(wait.SleepFor(ctx, time.Second), i.holdFault(true))
	if restarts && err == nil {
		i.describeStep("restart")
		err = errors.Join(i.testbed.KillMembers(members...), i.testbed.StartMembers(members...), i.holdFault(true))
	}
	if err == nil && i.workload.WaitForWrite(ctx) != nil {
		err = errors.New("a majority with free space acknowledged no write")
	}
	cancel()
	return errors.Join(err, fillers.Wait())
}

// stopFollowersUnderQuota writes three times the quota to a few keys, with
// compactions, while a minority is stopped and the others retain their log for it.
func (s *scenario) stopFollowersUnderQuota() error {
	client, err := clientv3.New(clientv3.Config{Endpoints: s.testbed.GetEndpoints(), Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	arguments := []string{fmt.Sprintf("--quota-backend-bytes=%d", quotaBytes), "--log-retention-limit=1GiB"}
	restartAll := func(change func([]string) []string) error {
		members := s.testbed.GetMembers()
		for _, member := range members {
			member.ExtraArguments = change(member.ExtraArguments)
		}
		return errors.Join(s.testbed.KillMembers(members...), s.testbed.StartMembers(members...), s.testbed.WaitUntilReady(s.ctx))
	}
	return runSteps(
		func() error { return s.reclaimSpace(client) },
		func() error {
			return restartAll(func(current []string) []string { return slices.Concat(current, arguments) })
		},
		s.writeWithoutFollowers,
		s.exceedQuota,
		func() error { return s.reclaimSpace(client) },
		func() error { return s.getSession().WaitUntilAvailable(s.ctx) },
		func() error {
			return restartAll(func(current []string) []string { return current[:len(current)-len(arguments)] })
		},
		func() error { return s.runUnderLoad(s.holdLoad) },
	)
}

func (s *scenario) writeWithoutFollowers() (err error) {
	stopped := s.drawMinority()
	s.describeStep("under a quota, kill", stopped...)
	defer func() { err = errors.Join(err, s.testbed.StartMembers(stopped...), s.testbed.WaitUntilReady(s.ctx)) }()
	err = s.testbed.KillMembers(stopped...)
	for index := 0; index < 3*quotaBytes/quotaValueBytes && err == nil; index++ {
		if err = s.writeAction(record.NewPut(s.getSession().GetKey("quota/%d", index%quotaKeyCount), quotaValueBytes)); err == nil && index%quotaKeyCount == 0 {
			err = s.compactHistory()
		}
	}
	return errors.Join(err, s.writeAction(history.Action{Kind: history.ActionDelete, Keys: s.getSession().GetPrefixRange("quota/")}))
}

// exceedQuota shows that the quota was in effect.
func (s *scenario) exceedQuota() error {
	for index := range 4 * quotaBytes / quotaValueBytes {
		if err := s.writeAction(record.NewPut(s.getSession().GetKey(check.FillerDirectory+"%d", index), quotaValueBytes)); errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			s.describeStep(fmt.Sprintf("reach the quota with %d MiB more", index*quotaValueBytes>>20))
			return s.writeAction(history.Action{Kind: history.ActionDelete, Keys: s.getSession().GetPrefixRange(check.FillerDirectory)})
		} else if err != nil {
			return err
		}
	}
	return errors.New("the cluster accepted four times its quota")
}

// writeAction retries after every error but ErrGRPCNoSpace.
func (s *scenario) writeAction(action history.Action) error {
	var spaceErr error
	err := s.retryOnRunningMember(func(ctx context.Context, client *record.Client) *history.Error {
		err := client.WriteActions(ctx, action).Error
		if err.Matches(rpctypes.ErrGRPCNoSpace) {
			spaceErr, err = rpctypes.ErrGRPCNoSpace, nil
		}
		return err
	})
	return errors.Join(err, spaceErr)
}

func (s *scenario) compactHistory() error {
	revision := s.getSession().GetNewestRevision()
	if err := s.getSession().Observer.WaitForRevision(s.ctx, revision); err != nil {
		return err
	}
	return s.retryOnRunningMember(func(ctx context.Context, client *record.Client) *history.Error {
		if err := client.CompactRevision(ctx, revision, true).Error; !err.IsCompacted() {
			return err
		}
		return nil
	})
}

// reclaimSpace takes the documented steps that end a NOSPACE alarm.
func (s *scenario) reclaimSpace(client *clientv3.Client) error {
	err := s.compactHistory()
	for _, endpoint := range client.Endpoints() {
		_, defragmentErr := client.Defragment(s.ctx, endpoint)
		err = errors.Join(err, defragmentErr)
	}
	_, disarmErr := client.AlarmDisarm(s.ctx, &clientv3.AlarmMember{})
	return errors.Join(err, disarmErr)
}
