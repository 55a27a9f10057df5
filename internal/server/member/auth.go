package member

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/auth/authenticate"
	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/storage/raftlog"
	"levee.example/levee/internal/write/apply"
)

// startAuthenticator also charges the users, roles, tokens and tenants to the ledger.
func (m *Member) startAuthenticator(applier *apply.Applier, node serviceNode) *authenticate.Authenticator {
	authenticator := authenticate.NewAuthenticator(authenticate.Options{
		Tokens: m.settings.Auth.Tokens, BcryptCost: m.settings.Auth.BcryptCost, AcceptsCertificates: m.settings.ClientTLS.ClientCertAuth,
		CacheBytes: budget.GetCredentialCacheBytes(m.plan.TotalBytes), Registerer: m.registry,
		GetClusterID: func() uint64 {
			clusterID, _, _ := m.node.GetHeader()
			return clusterID
		},
	})
	node.HandleLeaderCalls(authenticator.HandleExtensionCall)
	m.startTask(func(ctx context.Context) {
		authenticator.ShareExtensions(ctx, func() bool { return applier.GetAuthState().IsEnabled() }, node.CallLeader)
	})
	m.onStop(m.plan.Auth.Attach(func(int64) int64 {
		return applier.GetAuthState().GetSizeBytes() + authenticator.GetSizeBytes() + applier.GetTenantRegistry().GetSizeBytes()
	}))
	m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "etcd_debugging_auth_revision", Help: "The number of changes to users and roles, plus one."},
		func() float64 { return float64(applier.GetAuthState().GetRevision()) }))
	return authenticator
}

// findUnresolvedAuth returns api.Options.UnresolvedAuth. It must precede the start of consensus.
func (m *Member) findUnresolvedAuth(applier *apply.Applier) api.UnresolvedAuth {
	log := m.storage.log
	if log.GetLastIndex() == 0 {
		// The member is about to receive a history of unknown length.
		return api.UnresolvedAuth{LastIndex: math.MaxUint64}
	}
	applied, _ := applier.GetAppliedState()
	lastIndex := consensus.FindLastUnresolvedRequest(log, applied.Index, apply.ChangesAuth)
	if lastIndex == 0 {
		return api.UnresolvedAuth{}
	}
	// The previous process may have applied the log up to any index from the stored commit index on.
	lastEnabled, _, err := m.predictAuthState(applier, consensus.LogPosition{
		LastEntry: raftlog.EntryID{Index: log.GetLastIndex()}, CommitIndex: log.GetState().Commit, AppliedIndex: applied.Index,
	})
	if err != nil {
		return api.UnresolvedAuth{LastIndex: lastIndex}
	}
	if !lastEnabled.IsEnabled() {
		return api.UnresolvedAuth{}
	}
	return api.UnresolvedAuth{LastIndex: lastIndex, State: lastEnabled}
}

// predictAuthState returns the last state with Auth enabled that the log passes through from position.CommitIndex on, or else the state at that index.
// hasCommittedChange is true if a change of Auth is committed and not applied.
func (m *Member) predictAuthState(applier *apply.Applier, position consensus.LogPosition) (lastEnabled *auth.State, hasCommittedChange bool, err error) {
	state := applier.GetAuthState()
	lastEnabled = state
	var decodeErr error
	err = consensus.VisitLoggedRequests(m.storage.log, position.AppliedIndex, func(index uint64, command []byte) {
		if decodeErr != nil || index > position.LastEntry.Index {
			return
		}
		isCommitted := index <= position.CommitIndex
		hasCommittedChange = hasCommittedChange || isCommitted && apply.ChangesAuth(command)
		if state, decodeErr = apply.PredictAuthState(state, command); decodeErr == nil && (state.IsEnabled() || isCommitted) {
			lastEnabled = state
		}
	})
	return lastEnabled, hasCommittedChange, errors.Join(err, decodeErr)
}

// predictAuthStateAt is api.Options.PredictAuthState.
func (m *Member) predictAuthStateAt(applier *apply.Applier, position consensus.LogPosition) *auth.State {
	if term, err := m.storage.log.GetTerm(position.LastEntry.Index); err != nil || term != position.LastEntry.Term {
		return nil
	}
	// Apply runs concurrently, so the prediction may have repeated a committed change.
	state, hasCommittedChange, err := m.predictAuthState(applier, position)
	if err != nil || hasCommittedChange && state.IsEnabled() {
		return nil
	}
	return state
}

// enforcementCheckInterval separates the errors of a member that cannot enforce Auth.
const enforcementCheckInterval = 10 * time.Second

// startAuthEnforcementCheck fails the start if Auth is enabled and cannot be enforced. If another member enables it
// later, this one only logs errors, because one call would otherwise stop a majority.
func (m *Member) startAuthEnforcementCheck(applier *apply.Applier) error {
	refusal := m.settings.CheckAuthIsEnforceable()
	if refusal == nil {
		return nil
	} else if applier.GetAuthState().IsEnabled() {
		return fmt.Errorf("the cluster has Auth enabled, and %w", refusal)
	}
	m.startTask(func(ctx context.Context) {
		for wait.SleepFor(ctx, enforcementCheckInterval) == nil {
			if applier.GetAuthState().IsEnabled() {
				m.logger.Error("Auth is enabled, and this member will not start again with its flags", "error", refusal)
			}
		}
	})
	return nil
}
