package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/replication/divergence"
	"levee.example/levee/internal/server/rpc"
	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/changes"
)

func (m *Member) addDivergenceRemedy(err error) error {
	return fmt.Errorf("%w; the data is left in place: once all other members serve, move %q aside and start the member again", err, m.settings.DataDirectory)
}

// refuseDivergedDirectory returns divergence.ErrDiverged if an earlier process has stopped with that error.
func (m *Member) refuseDivergedDirectory() error {
	if isMarked, err := m.storage.directory.IsMarkedDiverged(); !isMarked {
		return err
	}
	return m.addDivergenceRemedy(divergence.ErrDiverged)
}

// divergenceStorage implements divergence.Storage.
type divergenceStorage struct {
	*datadir.Directory
	*mvcc.Store
}

// checkServable returns an error while the voters dispute the data, or another cluster serves in place of this one.
func (m *Member) checkServable() error {
	return cmp.Or(m.hashChecker.CheckServable(), m.node.CheckServable())
}

// closeConnectionsAtDisputes ends the calls in progress, such as watches, when checkServable begins to fail
// or a cutover fences the cluster. It runs until ctx ends.
func (m *Member) closeConnectionsAtDisputes(ctx context.Context, server *rpc.Server) {
	for {
		select {
		case <-m.hashChecker.GetSuspensions():
			server.CloseConnectionsWithCalls()
		case <-m.node.GetSuspensions():
			server.CloseConnectionsWithCalls()
		case <-m.cutoverFences:
			server.CloseConnectionsWithCalls()
		case <-ctx.Done():
			return
		}
	}
}

// startDivergenceCheck makes the member fail, now and at every later start, once a majority contradicts its state.
func (m *Member) startDivergenceCheck(node divergence.Node, applier *apply.Applier) {
	// A member of 0.5.0 does not report that its contents are a copy. A load adds rows to the current revision.
	m.hashChecker.SchedulePeriodicComparisons(m.settings.DataComparisonInterval, func() bool {
		return m.storage.store.GetFormat() >= version.Format6 && applier.GetFollowStatus().Phase != changes.Loading
	})
	m.node.SetDisputeCheck(func() bool { return m.hashChecker.CheckServable() != nil })
	m.startTask(func(ctx context.Context) {
		if err := m.hashChecker.CompareHashes(ctx, node); err != nil {
			m.fail(m.addDivergenceRemedy(errors.Join(err, m.storage.directory.MarkDiverged(err.Error()))))
		}
	})
}
