package client

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
)

var errEnoughCommits = errors.New("the view has reached maxCommitCount")

type commitRecorder struct {
	*testView
	maxCommitCount int
	positions      []Position
}

func (r *commitRecorder) Commit(position Position) error {
	if r.positions = append(r.positions, position); len(r.positions) == r.maxCommitCount {
		return errEnoughCommits
	}
	return r.testView.Commit(position)
}

func TestMirrorOfAnIdleClusterKeepsCommitting(t *testing.T) {
	t.Parallel()
	client := newTestClient(t, getEndpoints(membertest.StartCluster(t, 1)))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	view := &commitRecorder{testView: newTestView(), maxCommitCount: 10}
	require.ErrorIs(t, client.Mirror(ctx, view.newRequest(), view), errEnoughCommits)
	require.Empty(t, view.getRetries())
	for _, position := range view.positions {
		require.Equal(t, view.positions[0], position)
	}
}
