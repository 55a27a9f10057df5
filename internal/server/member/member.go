// Package member starts and stops the parts of one member.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/read/scan"
	"levee.example/levee/internal/read/spread"
	"levee.example/levee/internal/read/watch"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/replication/divergence"
	"levee.example/levee/internal/replication/peer"
	"levee.example/levee/internal/replication/space"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/autocompaction"
	"levee.example/levee/internal/write/execute"
	"levee.example/levee/internal/write/lease"
)

const (
	// stopTimeout limits each of the two graceful steps of Stop: finishing the
	// calls in progress, and handing leadership over.
	stopTimeout = 2 * time.Second
	// budgetBytesPerPeerHandshake keeps unidentified peer connections, of up to 60 KiB each, within 3% of the budget.
	budgetBytesPerPeerHandshake = 2 << 20
)

// Member is a running member.
type Member struct {
	settings    *config.Config
	logger      *slog.Logger
	registry    *prometheus.Registry
	plan        *budget.Plan
	scheduler   *admission.Scheduler
	storage     *storage
	snapshots   *snapshot.Manager
	hashChecker *divergence.Checker
	node        *consensus.Node
	routes      Routes
	// failure ends, with its cause, at the first error that the member cannot survive.
	failure context.Context
	fail    context.CancelCauseFunc
	// stopSteps run in reverse order.
	stopSteps []func() error

	cutoverFences <-chan struct{}
	// unresolvedAuth is api.Options.UnresolvedAuth.
	unresolvedAuth api.UnresolvedAuth
}

// Start opens the data directory and the listeners. It does not wait for the
// other members. The caller must call Stop.
func Start(settings *config.Config, logger *slog.Logger) (*Member, error) {
	plan, err := settings.NewPlan()
	if err = errors.Join(err, settings.CheckTLSFiles()); err != nil {
		return nil, err
	}
	if err := settings.RestrictSharedAuthority(); err != nil {
		return nil, err
	}
	m := &Member{settings: settings, logger: logger, registry: prometheus.NewRegistry(), plan: plan, scheduler: admission.NewScheduler(plan.WorkerCount)}
	m.failure, m.fail = context.WithCancelCause(context.Background())
	logger.Info("starting", "version", version.Levee, "name", settings.Name, "data_directory", settings.DataDirectory, "memory_budget_bytes", plan.TotalBytes)
	if err := m.startParts(); err != nil {
		return nil, errors.Join(err, m.Stop())
	}
	plan.RegisterMetrics(m.registry)
	m.scheduler.RegisterMetrics(m.registry)
	m.registerVersionMetrics()
	m.registerCertificateMetrics()
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m, nil
}

// Failed is closed when the member can no longer work. Stop then returns the cause.
func (m *Member) Failed() <-chan struct{} { return m.failure.Done() }

// Stop stops the parts in the reverse order of their start. Call it once.
func (m *Member) Stop() error {
	errs := []error{context.Cause(m.failure)}
	if m.storage != nil {
		m.storage.disk.StopWaiting()
	}
	for _, step := range slices.Backward(m.stopSteps) {
		errs = append(errs, step())
	}
	return errors.Join(errs...)
}

func (m *Member) onStop(step func()) {
	m.stopSteps = append(m.stopSteps, func() error { step(); return nil })
}

// startTask runs task until the member stops.
func (m *Member) startTask(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	m.onStop(func() { cancel(); running.Wait() })
}

func (m *Member) startParts() error {
	m.startTask(m.plan.ResizeCaches)
	m.startTask(m.scheduler.AdjustRates)
	if err := m.openStorage(); err != nil {
		return err
	}
	if err := m.settings.CreateAutoCertificates(); err != nil {
		return err
	}
	timers := lease.NewTimers(m.settings.GetElectionTimeout())
	timers.CheckSize = budget.DataLimit(m.plan.TotalBytes).CheckLeaseTimers
	m.onStop(m.plan.ExcessLeases.Attach(func(int64) int64 { return max(timers.GetSizeBytes()-m.plan.LeaseBytes, 0) }))
	m.hashChecker = divergence.NewChecker(m.logger, m.registry)
	if err := m.hashChecker.LoadState(divergenceStorage{m.storage.directory, m.storage.store}); err != nil {
		return err
	}
	applier, err := apply.NewApplier(apply.Options{Store: m.storage.store, LeaseTimers: timers, RecordHash: m.hashChecker.RecordHash})
	if err != nil {
		return err
	}
	timers.SuspendExpiryWhile(func() bool { return m.checkServable() != nil || applier.CheckPrimary() != nil })
	m.cutoverFences = applier.GetCutoverFences()
	m.registerOperationMetrics(applier.GetOperationCounts())
	m.snapshots = snapshot.NewManager(snapshot.Options{
		Directory: m.storage.directory, Log: m.storage.log, Store: m.storage.store, OnInstalled: applier.Reload, CheckSendable: m.hashChecker.CheckSendable,
		GetReleasableBytes: m.storage.disk.GetReleasableBytes, Scheduler: m.scheduler, Logger: m.logger, Registerer: m.registry,
	})
	m.storage.disk.SetBackupAborter(m.snapshots.AbortBackups)
	if err := m.startAuthEnforcementCheck(applier); err != nil {
		return err
	}
	m.unresolvedAuth = m.findUnresolvedAuth(applier)
	if err := m.startConsensus(applier); err != nil {
		return err
	}
	services, err := m.startServices(applier, timers)
	if err != nil {
		return err
	}
	return m.startListeners(services)
}

func (m *Member) startConsensus(applier *apply.Applier) (err error) {
	settings := m.settings
	trustsDisk, err := m.storage.directory.UseTrust(settings.TrustDisk, m.storage.log.GetState().Token)
	if err != nil {
		return fmt.Errorf("record --trust-disk: %w", err)
	} else if settings.TrustDisk && !trustsDisk {
		m.logger.Warn("--trust-disk is ignored, because it has applied to an earlier recovery; remove it. It applies again after a start without it")
	}
	options := consensus.Options{
		Name:                   settings.Name,
		InitialCluster:         settings.InitialCluster,
		InitialClusterState:    settings.InitialClusterState,
		InitialClusterToken:    settings.InitialClusterToken,
		AdvertisePeerURLs:      settings.AdvertisePeerURLs.GetStrings(),
		AdvertiseClientURLs:    settings.AdvertiseClientURLs.GetStrings(),
		HeartbeatInterval:      settings.GetHeartbeatInterval(),
		ElectionTimeout:        settings.GetElectionTimeout(),
		MemoryBytes:            m.plan.RaftBytes,
		MaxPeerHandshakeCount:  min(m.plan.Descriptors.PeerHandshakeCount, int(m.plan.TotalBytes/budgetBytesPerPeerHandshake)),
		OnPeerTLSError:         m.newHandshakeReporter("peer"),
		MaxRequestBytes:        int(settings.MaxRequestBytes),
		BudgetBytes:            m.plan.TotalBytes,
		MaxLearnerCount:        settings.MaxLearnerCount,
		LogRetentionLimitBytes: int64(settings.LogRetentionLimitBytes),
		GetFreeDiskBytes:       func() (int64, error) { return m.storage.disk.GetSpareBytes(), nil },
		WitnessDirectory:       settings.WitnessDirectory,
		StateDirectory:         settings.StateDirectory,
		DataDirectory:          settings.DataDirectory,
		TrustDisk:              trustsDisk,
		HasFailedCheck:         settings.CorruptGeneration == m.storage.directory.GetGeneration().Path,
		ForceNewCluster:        settings.ForceNewCluster,
		CompletesRestore:       settings.CompletesRestore,
		ReplacesClusterID:      uint64(settings.ReplacesClusterID),
		Identity:               m.storage.directory,
		Log:                    m.storage.log,
		StateMachine:           applier,
		Snapshots:              m.snapshots,
		Scheduler:              m.scheduler,
		Logger:                 m.logger,
		Registerer:             m.registry,
	}
	loadTrust := settings.NewPeerTrustLoader()
	serverTLS, err := config.NewPeerServerTLS(settings.PeerTLS, loadTrust)
	if err != nil {
		return err
	}
	if options.GetPeerClientTLS, err = config.NewDialerTLS(settings.PeerTLS, loadTrust); err != nil {
		return err
	}
	for _, url := range settings.ListenPeerURLs {
		var listener net.Listener
		if listener, err = m.openListener(url); err != nil {
			return err
		}
		if peer.UsesTLS(&url) {
			listener = peer.NewTLSListener(listener, serverTLS)
		}
		options.PeerListeners = append(options.PeerListeners, listener)
	}
	if m.node, err = consensus.Start(options); err != nil {
		if mayBeCorruption(err) {
			m.fail(err)
		}
		return fmt.Errorf("start consensus: %w", err)
	}
	m.stopSteps = append(m.stopSteps, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		_ = m.node.Stop(ctx) // Its only error is the end of ctx, which limits the hand-over. A slow fsync is no failure.
		<-m.node.Done()
		return nil
	})
	m.startRevocationCheck(settings.PeerTLS, loadTrust, m.node.CloseUntrustedConnections)
	m.startTask(func(ctx context.Context) {
		select {
		case <-m.node.Stopping():
			// The node is done only once its writes have ended.
			m.storage.disk.StopWaiting()
			<-m.node.Done()
			m.fail(m.node.GetError())
		case <-ctx.Done():
		}
	})
	return nil
}

func (m *Member) startServices(applier *apply.Applier, timers *lease.Timers) (*api.Server, error) {
	settings, plan, store := m.settings, m.plan, m.storage.store
	spaceMonitor := space.NewMonitor(space.Options{
		Node: m.node, Disk: m.storage.disk, QuotaBytes: int64(settings.QuotaBytes), Store: store, Registerer: m.registry,
		CheckIndexCapacity: store.CheckIndexCapacity, GetStoredBytes: m.storage.getSizeBytes,
		IsQuotaSuspended: func() bool { return applier.GetFollowStatus().ReloadBaseRevision > 0 },
	})
	leaderCalls := newLeaderCallRouter(m.node)
	backlog := execute.NewBacklogMonitor(leaderCalls.getServiceNode(backlogService))
	m.startTask(backlog.Run)
	executor := execute.NewExecutor(execute.Options{
		Node: m.node, Applier: applier, Store: store, Scheduler: m.scheduler, MaxKeyBytes: int(settings.MaxKeyBytes),
		Space: spaceMonitor, Backlog: backlog, MaxProposedBytes: m.node.GetMaxProposedBytes(), Logger: m.logger, Registerer: m.registry,
		GetSmallestBudgetBytes: m.node.GetSmallestBudgetBytes,
	})
	m.startTask(func(ctx context.Context) { spaceMonitor.Run(ctx, executor.RaiseSpaceAlarm) })

	m.startDivergenceCheck(leaderCalls.getServiceNode(hashReportService), applier)
	leases := lease.Start(lease.Options{
		Node: leaderCalls.getServiceNode(leaseService), Proposer: executor, Timers: timers,
		MemoryBytes: budget.GetMaxLeaseBytes(plan.TotalBytes), AdmitTimers: plan.AdmitLeaseTimers,
		IsNotPrimary:       func() bool { return applier.CheckPrimary() != nil },
		GetAuthState:       applier.GetAuthState,
		GetMaxClusterCount: func() int64 { return budget.GetMaxLeaseBytes(m.node.GetSmallestBudgetBytes()) / lease.TimerSizeBytes },
		ElectionTimeout:    settings.GetElectionTimeout(), Logger: m.logger, Registerer: m.registry,
	})
	m.onStop(leases.Stop)

	scanner := scan.New(scan.Options{
		Store: store, Cache: plan.ScanCache, StatePool: plan.Reads.Streams, SortPool: plan.RangeSort, Scheduler: m.scheduler, Registerer: m.registry,
		HasSpareMemory: plan.AllowsLargePieces,
	})
	m.onStop(scanner.Close)

	hub, err := watch.NewHub(watch.Options{
		Store: store, Cache: plan.WatchCache, SendPool: plan.WatchSend, WatcherPool: plan.Watchers, PreviousValuePool: plan.PreviousValues, Scheduler: m.scheduler,
		CreateSpillFile: m.storage.directory.CreateUnlinkedFile, GetSpareDiskBytes: m.storage.disk.GetSpareBytes, GetImportedRevision: applier.GetImportedRevision,
		ProgressNotifyInterval: settings.ProgressNotifyInterval, StallTimeout: settings.WatchStallTimeout, LagTimeout: settings.WatchLagTimeout,
		SegmentFS: m.storage.directory.GetFS(), SegmentDirectory: m.storage.directory.GetSegmentPath(), SegmentPool: plan.WatchSegments,
		SummaryStorage: m.storage.directory, Logger: m.logger, Registerer: m.registry,
	})
	if err != nil {
		return nil, err
	}
	m.onStop(hub.Close)
	m.startTask(func(ctx context.Context) {
		autocompaction.RunSchedule(ctx, autocompaction.Options{
			Retention: settings.AutoCompaction, Node: leaderCalls.getServiceNode(listReportService), GetOldestListedRevision: scanner.GetOldestListedRevision,
			Store: store, Executor: executor, Logger: m.logger,
		})
	})

	services := api.NewServer(api.Options{
		Node:                 m.node,
		Store:                store,
		Plan:                 plan,
		Authenticator:        m.startAuthenticator(applier, leaderCalls.getServiceNode(tokenService)),
		UnresolvedAuth:       m.unresolvedAuth,
		PredictAuthState:     func(position consensus.LogPosition) *auth.State { return m.predictAuthStateAt(applier, position) },
		AuthEnableRefusal:    settings.CheckAuthIsEnforceable(),
		Scanner:              scanner,
		Balancer:             spread.NewBalancer(spread.Options{Node: leaderCalls.getServiceNode(listLoadService), Pool: plan.Reads.Streams, Registerer: m.registry}),
		Tenants:              m.startTenantLimiter(applier, executor),
		CheckServable:        m.checkServable,
		WatchHub:             hub,
		Executor:             executor,
		Leases:               leases,
		Scheduler:            m.scheduler,
		Snapshots:            m.snapshots,
		GetDiskUsage:         m.getDiskUsage,
		MaxRequestBytes:      int(settings.MaxRequestBytes),
		MaxTxnOperationCount: settings.MaxTxnOperationCount,
		ElectionTimeout:      settings.GetElectionTimeout(),
		Logger:               m.logger,
		Registerer:           m.registry,
	})
	m.onStop(services.Stop)
	return services, nil
}
