package apply_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/changes"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
)

func TestOnlyPromotionAndAbortEndThePhaseStopping(t *testing.T) {
	t.Parallel()
	m := applytest.NewMember(t)
	var current changes.Status
	executeAction := func(action changes.Action, session uint32, batch changes.Batch) {
		var err error
		current, err = m.ExecuteFollowRequest(t.Context(), changes.Request{Header: changes.Header{Action: action, Session: session, SourceClusterID: 9, BatchIndex: current.BatchCount}, Batch: batch})
		require.NoError(t, err)
	}
	executeAction(changes.StartSession, 0, nil)
	executeAction(changes.BeginStop, 1, nil)
	require.Equal(t, changes.Loading, current.Phase)
	executeAction(changes.AppendBatch, 1, changes.Batch(nil).Append(changes.Change{Kind: changes.EndSnapshot, Revision: 5}))
	executeAction(changes.BeginStop, 1, nil)
	require.Equal(t, changes.Stopping, current.Phase)

	expected := current
	require.NoError(t, m.Applier.Reload())
	require.ErrorIs(t, m.CheckPrimary(), apply.ErrFollowing)
	executeAction(changes.StartSession, 1, nil)
	executeAction(changes.AppendBatch, 1, changes.Batch(nil).Append(changes.Change{Kind: changes.BeginSnapshot}))
	executeAction(changes.AbortCutover, 0, nil)
	require.Equal(t, expected, current)

	// After the abort, the delayed requests of the cutover's session have no effect.
	for _, action := range []changes.Action{changes.AbortCutover, changes.BeginStop, changes.Promote} {
		executeAction(action, 1, nil)
		require.Equal(t, changes.Streaming, current.Phase)
		require.EqualValues(t, 2, current.Session)
	}
	for _, action := range []changes.Action{changes.BeginStop, changes.Promote, changes.AbortCutover} {
		executeAction(action, 2, nil)
	}
	require.Equal(t, changes.Promoted, current.Phase)
}
