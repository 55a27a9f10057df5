package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/mvcc"
)

var errRestoreInterrupted = errors.New("the restore into the data directory was interrupted: repeat `levee snapshot restore`")

// inspectGeneration runs before generation is opened for writing. That deletes whatever looks like
// the remains of a crash, which would make reparable damage permanent.
func (m *Member) inspectGeneration(generation datadir.Generation) error {
	err := integrity.InspectGeneration(vfs.Default, generation.Path, m.plan.IndexBytes, func(store *mvcc.Store) (err error) {
		m.storage.storedFormat = store.GetFormat()
		m.storage.storedRevision, _ = store.GetRevisions()
		m.storage.storedCluster, err = membership.DecodeState(store.GetAppliedState().ClusterState)
		return err
	})
	if err != nil {
		return fmt.Errorf("inspect %s: %w", generation.Path, err)
	}
	identity, err := protocol.ReadIdentity(m.storage.directory)
	// A member that has peers fetches the data from them.
	if identity != nil && identity.IsRestored && len(identity.Known.Members) == 1 && len(m.storage.storedCluster.Members) == 0 {
		return errRestoreInterrupted
	}
	return err
}

// hasOtherStoredVoter is for a member that has lost its identity. --initial-cluster does not follow membership changes, so it is the last resort.
func (m *Member) hasOtherStoredVoter() bool {
	stored := m.storage.storedCluster
	if len(stored.Members) == 0 {
		return len(m.settings.InitialCluster) > 1
	}
	self, isListed := stored.GetMemberByPeerURL(m.settings.AdvertisePeerURLs.GetStrings())
	voterIDs := stored.GetVoterIDs()
	return len(voterIDs) > 1 || isListed && !slices.Contains(voterIDs, self.ID)
}

// mayBeCorruption also accepts an error that only confirmUnreadable can classify.
func mayBeCorruption(err error) bool { return isCorruption(err) || integrity.IsMediaError(err) }

func (m *Member) confirmUnreadable(ctx context.Context, err error) error {
	return integrity.ConfirmUnreadable(ctx, cmp.Or(m.settings.LogFileSystem, vfs.Default), m.settings.DataDirectory, err)
}

// startReadErrorMonitor makes the member fail, and so recover, if a client's read has met a permanently unreadable file.
func (m *Member) startReadErrorMonitor() (reportError func(error)) {
	mediaErrors := make(chan error, 1)
	m.startTask(func(ctx context.Context) {
		for {
			select {
			case err := <-mediaErrors:
				if err = m.confirmUnreadable(ctx, err); isCorruption(err) {
					m.fail(err)
				}
			case <-ctx.Done():
				return
			}
		}
	})
	return func(err error) {
		if integrity.IsMediaError(err) {
			select {
			case mediaErrors <- err:
			default:
			}
		}
	}
}
