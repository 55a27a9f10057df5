package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/tools/localcluster"
)

const forceFlag = "--force-new-cluster"

func (i *injection) getBackupPath() string {
	return filepath.Join(i.testbed.GetDataDirectory(), "backup.db")
}

// saveBackup records a backup from member. The error is for a file that was received without an error, and is invalid.
func (i *injection) saveBackup(member *localcluster.Member) (backup history.Backup, _ error) {
	file, err := os.Create(i.getBackupPath())
	if err != nil {
		return backup, err
	}
	session := i.workload.session
	ctx, cancel := context.WithTimeout(i.ctx, session.options.RecoveryTimeout/2)
	defer cancel()
	backup.Call = session.GetClient(member.ClientURL).SaveBackup(ctx, file)
	if err = file.Close(); err == nil && backup.Error == nil {
		backup.Revision, err = i.testbed.ReadBackupRevision(i.ctx, file.Name())
	}
	if err == nil {
		session.UpdateHistory(func(h *history.History) { h.Backups = append(h.Backups, backup) })
	}
	return backup, err
}

// backUpIsolatedMember asks a member for a backup while it is cut off, and again before it has caught up.
func (i *injection) backUpIsolatedMember() error {
	member := i.members[0]
	i.describeStep("cut off, and take backups from", member)
	i.testbed.Network.Partition(testbed.GetIndexes(member), testbed.GetIndexes(slices.Concat(i.members[1:], i.testbed.GetLearners())...))
	holdErr := i.holdFault(true)
	_, isolatedErr := i.saveBackup(member)
	i.testbed.Network.Heal()
	_, laggingErr := i.saveBackup(member)
	return errors.Join(holdErr, isolatedErr, laggingErr)
}

// restoreBackup replaces the cluster, after further writes, with one that all voters or a single one restored.
func (s *scenario) restoreBackup() error {
	var backup history.Backup
	if err := s.runUnderLoad(s.holdLoad, func() (err error) {
		// An overloaded member may refuse.
		for backup.Revision == 0 && err == nil {
			backup, err = s.saveBackup(s.members[0])
			err = errors.Join(err, wait.SleepFor(s.ctx, retryInterval))
		}
		return err
	}, s.holdLoad); err != nil {
		return err
	}
	founders := s.members
	if s.random.IntN(2) == 0 {
		founders = s.members[1:2]
	}
	s.describeStep(fmt.Sprintf("restore revision %d on", backup.Revision), founders...)
	return s.recoverCluster(founders, backup.Revision, false, func() error { return s.testbed.RestoreBackup(s.ctx, s.getBackupPath(), founders...) })
}

// forceNewCluster keeps only the disk of one member, which stopped before the
// last writes. The flag stays on that member's command line from then on.
func (s *scenario) forceNewCluster() error {
	// The flag is still set on the survivor of an earlier recovery, where it must have no effect.
	survivor := s.members[slices.IndexFunc(s.members, func(member *localcluster.Member) bool { return !slices.Contains(member.ExtraArguments, forceFlag) })]
	var read history.Read
	if err := s.runUnderLoad(s.holdLoad, func() error {
		return s.getSession().RetryCall(s.ctx, []*record.Client{s.getSession().GetClient(survivor.ClientURL)}, func(ctx context.Context, client *record.Client) *history.Error {
			read = client.ReadRange(ctx, history.ReadRequest{Keys: history.KeyRange{Start: s.getSession().GetKeyPrefix()}})
			return read.Error
		})
	}, func() error {
		// The round needs all members at its end, so a copy stands for the stopped member.
		return errors.Join(wait.SleepFor(s.ctx, time.Second), s.restartMembers([]*localcluster.Member{survivor}, testbed.SaveDisk))
	}); err != nil {
		return err
	}
	s.describeStep("force a new cluster from the disk at that kill")
	arguments := append(slices.Clone(survivor.ExtraArguments), forceFlag)
	return s.recoverCluster([]*localcluster.Member{survivor}, read.GetHeaderRevision(), true, func() error {
		survivor.ExtraArguments = arguments
		return errors.Join(s.testbed.RestoreDisk(survivor), testbed.ClearWitness(survivor))
	})
}

// stopCluster ends the round's calls, kills all members, and gives the founders the flags of a new cluster.
func (s *scenario) stopCluster(founders []*localcluster.Member) error {
	s.getSession().ReadFinalState(s.ctx)
	s.getSession().Observer.Stop()
	for _, founder := range founders {
		testbed.SetArguments(founder, testbed.FormatInitialCluster(founders...), "--initial-cluster-state=new")
	}
	return s.testbed.KillMembers(s.testbed.GetMembers()...)
}

// recoverCluster founds a cluster from the data that prepare installs, which must include lowestRevision.
func (s *scenario) recoverCluster(founders []*localcluster.Member, lowestRevision int64, isForced bool, prepare func() error) error {
	return runSteps(
		func() error { return s.stopCluster(founders) },
		prepare,
		func() error {
			// The clients are already retrying, so they get the cluster's very first answers.
			group, ctx := errgroup.WithContext(s.ctx)
			group.Go(func() error { return s.recordRecovery(ctx, founders[0], lowestRevision, isForced) })
			group.Go(func() error { return s.testbed.StartNewCluster(ctx, founders...) })
			return group.Wait()
		},
		s.checkRound,
		func() error {
			if len(founders) > 1 {
				return s.runUnderLoad(s.killAll)
			}
			return s.growAndDamageFounder(founders[0])
		},
	)
}

func (s *scenario) recordRecovery(ctx context.Context, member *localcluster.Member, lowestRevision int64, isForced bool) error {
	session := s.getSession()
	// These calls do not belong to the old cluster, so they have a recorder of their own.
	client, err := record.NewRecorder(session.GetKeyPrefix()).Connect(member.ClientURL)
	if err != nil {
		return err
	}
	defer client.Close()
	var calls errgroup.Group
	retryCall := func(call func(context.Context) *history.Error) {
		calls.Go(func() error {
			return session.RetryCall(ctx, []*record.Client{client}, func(ctx context.Context, _ *record.Client) *history.Error { return call(ctx) })
		})
	}
	keys, seenRevisions := session.GetPrefixRange(""), []int64{lowestRevision, session.GetNewestRevision()}
	recovery := &history.Recovery{
		LowestRevision: lowestRevision, IsForced: isForced, ResumedWatches: make([]history.WatchStream, len(seenRevisions)), RepeatedReads: make([]history.Read, len(seenRevisions)),
	}
	retryCall(func(ctx context.Context) *history.Error {
		recovery.FirstRead = client.ReadRange(ctx, history.ReadRequest{Keys: keys, IsSerializable: true})
		return recovery.FirstRead.Error
	})
	for index, revision := range seenRevisions {
		retryCall(func(ctx context.Context) *history.Error {
			read := client.ReadRange(ctx, history.ReadRequest{Keys: keys, Revision: revision, Limit: 1})
			if recovery.RepeatedReads[index] = read; read.Error != nil && (read.Error.IsLocal || read.Error.Code == codes.Unavailable) {
				return read.Error
			}
			return nil
		})
		retryCall(func(ctx context.Context) (err *history.Error) {
			recovery.ResumedWatches[index], err = resumeWatch(ctx, client, history.Watch{Keys: keys, StartRevision: revision + 1})
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("after the recovery: %w", err)
	}
	session.UpdateHistory(func(h *history.History) { h.Recovery = recovery })
	return nil
}

// resumeWatch waits for the first response after the watch's creation. A watch that stays silent is no error.
func resumeWatch(ctx context.Context, client *record.Client, watch history.Watch) (history.WatchStream, *history.Error) {
	stream := client.OpenWatchStream(ctx, watch)
	if response, _ := stream.ReceiveResponse(); !response.IsCanceled {
		stream.ReceiveResponse()
	}
	recorded := stream.Close()
	if len(recorded.Responses) == 0 || recorded.Error != nil && !recorded.Error.IsLocal {
		return recorded, recorded.Error
	}
	return recorded, nil
}

// growFromOneMember replaces the cluster with an empty one that a single member founds, as kubeadm does.
func (s *scenario) growFromOneMember() error {
	founder := s.members[0]
	s.describeStep("found an empty cluster on", founder)
	return runSteps(
		func() error { return s.stopCluster(s.members[:1]) },
		s.checkRound,
		func() error { return s.testbed.WipeMachine(founder) },
		func() error { return s.testbed.StartNewCluster(s.ctx, founder) },
		func() error { return s.runner.startSession(s.ctx) },
		func() error {
			s.fault.StartTime = 0
			return s.growAndDamageFounder(founder)
		},
	)
}

// growAndDamageFounder adds the other members. It then restarts the founder, with the flags
// that founded the cluster: on its own disk, on a copy from its time as the sole voter, and on an empty disk.
func (s *scenario) growAndDamageFounder(founder *localcluster.Member) error {
	newRestart := func(description string, changes ...func(*localcluster.Member) error) func() error {
		return func() error {
			s.orderMembers()
			s.describeStep(description)
			return s.restartFounder(founder, changes...)
		}
	}
	return s.runUnderLoad(append([]func() error{func() error {
		s.orderMembers()
		s.describeStep("copy the disk")
		return s.restartMembers([]*localcluster.Member{founder}, testbed.SaveDisk)
	}, func() error {
		s.describeStep("grow")
		return s.testbed.GrowCluster(s.ctx)
	}}, shuffle(s.random, []func() error{
		newRestart("with the same disk", s.clearWitnessAtRandom),
		newRestart("with the copy", s.testbed.RestoreDisk, s.clearWitness),
		newRestart("with an empty disk", s.testbed.WipeDisk, s.clearWitness),
	})...)...)
}
