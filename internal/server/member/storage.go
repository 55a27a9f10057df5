package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/replication/space"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/integrity"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

// errQuarantined means that corrupt data was set aside. The next start recovers it from the other members.
var errQuarantined = errors.New("corrupt data was set aside")

// storage is what a member keeps on disk.
type storage struct {
	directory *datadir.Directory
	disk      *space.Disk
	log       *raftlog.Log
	store     *mvcc.Store
	// storedCluster is the cluster state that inspectGeneration has read, or empty.
	storedCluster membership.State
	// storedFormat and storedRevision come from inspectGeneration too.
	storedFormat   version.Format
	storedRevision mvcc.Revision
}

func (s *storage) getSizeBytes() int64 { return s.log.GetSizeBytes() + s.store.GetSizeBytes() }

func isCorruption(err error) bool {
	return integrity.IsCorruption(err) || errors.Is(err, consensus.ErrIdentityLost)
}

func (m *Member) openStorage() error {
	directory, err := datadir.Open(vfs.Default, m.settings.DataDirectory)
	if err != nil {
		return err
	}
	openDisk := space.OpenDisk
	if m.settings.HasSmallDiskReserve {
		openDisk = space.OpenTestDisk
	}
	disk, err := openDisk(vfs.Default, m.settings.DataDirectory, m.logger)
	if err != nil {
		return errors.Join(err, directory.Close())
	}
	directory.WrapFS(disk.WrapDirectoryFS)
	m.storage = &storage{directory: directory, disk: disk}
	m.stopSteps = append(m.stopSteps, directory.Close, m.quarantineIfCorrupt, m.discardDataIfReplaced)
	if err := m.refuseDivergedDirectory(); err != nil {
		return err
	}
	if err := m.openGeneration(directory.GetGeneration()); err != nil {
		if mayBeCorruption(err) {
			m.fail(err)
		}
		return err
	}
	factory := promauto.With(m.registry)
	addGauge := func(name, help string, getBytes func(api.DiskUsage) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getBytes(m.getDiskUsage())) })
	}
	addGauge("etcd_mvcc_db_total_size_in_bytes", "Size of the data if a quota is set, or else the disk space of the log, the index and the values.", func(usage api.DiskUsage) int64 { return usage.SizeBytes })
	addGauge("etcd_mvcc_db_total_size_in_use_in_bytes", "Size of the keys and compressed values of all uncompacted versions.", func(usage api.DiskUsage) int64 { return usage.InUseBytes })
	addGauge("etcd_server_quota_backend_bytes", "Size at which the NOSPACE alarm is raised.", func(usage api.DiskUsage) int64 { return usage.QuotaBytes })
	return m.startQuarantineReport()
}

func (m *Member) openGeneration(generation datadir.Generation) (err error) {
	if err := m.inspectGeneration(generation); err != nil {
		return err
	}
	if err := m.migrateGeneration(generation); err != nil {
		return err
	}
	disk := m.storage.disk
	m.storage.log, err = raftlog.Open(raftlog.Options{
		FS: disk.WrapLogFS(cmp.Or(m.settings.LogFileSystem, vfs.Default)), Directory: generation.LogPath, IsDiskNearlyFull: disk.IsNearlyFull,
		CheckEntrySize:   budget.DataLimit(m.plan.TotalBytes).CheckEntrySize,
		SegmentSizeBytes: cmp.Or(int64(m.settings.LogSegmentBytes), min(raftlog.DefaultSegmentSizeBytes, disk.GetMaxStepBytes())),
		CacheSizeBytes:   m.plan.LogCacheBytes, MaxOpenFileCount: m.plan.Descriptors.LogFileCount, Logger: m.logger, Registerer: m.registry,
	})
	if err != nil {
		return fmt.Errorf("open the log in %s: %w", generation.LogPath, err)
	}
	m.stopSteps = append(m.stopSteps, m.storage.log.Close)
	m.storage.store, err = mvcc.Open(mvcc.Options{
		IndexBytes: m.plan.IndexBytes, IndexCache: m.plan.IndexCache, ValueStoreBytes: m.plan.ValueStoreBytes, CopyDelay: m.settings.ValueCopyDelay,
		MaxIndexFileCount: m.plan.Descriptors.IndexFileCount, IndexTables: m.plan.IndexTables, DataLimit: budget.DataLimit(m.plan.TotalBytes),
		FS: disk.WrapFS(vfs.Default), Directory: generation.StorePath, Log: m.storage.log, Disk: disk, Reserve: disk,
		Scheduler: m.scheduler, OnFatalError: m.fail, OnReadError: m.startReadErrorMonitor(), Logger: m.logger, Registerer: m.registry,
	})
	if err != nil {
		return fmt.Errorf("open the store in %s: %w", generation.StorePath, err)
	}
	m.stopSteps = append(m.stopSteps, m.storage.store.Close)
	return nil
}

// quarantineIfCorrupt runs after the log and the store are closed. It sets them
// aside if the member failed because they are corrupt, unless they may be the only copy.
func (m *Member) quarantineIfCorrupt() error {
	if !isCorruption(m.confirmUnreadable(context.Background(), context.Cause(m.failure))) {
		return nil
	}
	m.settings.CorruptGeneration = m.storage.directory.GetGeneration().Path
	identity, err := protocol.ReadIdentity(m.storage.directory)
	if err != nil && !isCorruption(m.confirmUnreadable(context.Background(), err)) {
		return err
	}
	hasIdentity, hasOtherCopy := identity != nil && identity.NodeID != 0, m.hasOtherStoredVoter()
	if hasIdentity {
		hasOtherCopy = slices.ContainsFunc(identity.Known.GetVoterIDs(), func(id protocol.NodeID) bool { return id != identity.NodeID })
	}
	if !hasOtherCopy {
		return errors.New("no other voter has this member's data, so it is left in place: restore a backup with `levee snapshot restore`")
	}
	if !hasIdentity {
		identity = &protocol.Identity{Known: m.storage.storedCluster}
	}
	if err := m.checkOtherCopies(*identity); err != nil {
		return err
	}
	if !hasIdentity {
		if err := consensus.MarkIdentityLost(m.storage.directory); err != nil {
			return err
		}
	}
	if err := m.storage.directory.Quarantine(); err != nil {
		return err
	}
	return errQuarantined
}

// getDiskUsage reports the size and the quota in the same terms, because etcd's alerts divide one by the other.
func (m *Member) getDiskUsage() api.DiskUsage {
	dataBytes, availableBytes := m.storage.store.GetDataSizeBytes(), m.storage.disk.GetAvailableBytes()
	if m.settings.QuotaBytes > 0 {
		return api.DiskUsage{SizeBytes: dataBytes, InUseBytes: dataBytes, QuotaBytes: int64(m.settings.QuotaBytes), AvailableBytes: availableBytes}
	}
	freeBytes, err := m.storage.directory.GetFreeBytes()
	if err != nil {
		m.logger.Warn("cannot read the free disk space", "error", err)
	}
	sizeBytes := m.storage.getSizeBytes()
	return api.DiskUsage{SizeBytes: sizeBytes, InUseBytes: min(dataBytes, sizeBytes), QuotaBytes: sizeBytes + min(freeBytes, math.MaxInt64-sizeBytes), AvailableBytes: availableBytes}
}
