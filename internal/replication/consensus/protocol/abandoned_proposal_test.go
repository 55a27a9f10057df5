package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbandonedProposalKeepsNoData(t *testing.T) {
	core := &Core{Config: &Config{Limits: NewLimits(1 << 20)}}
	proposal := &Proposal{Data: []byte("request")}
	require.NoError(t, core.Propose(proposal))
	batch := core.takeBatch()
	require.ErrorIs(t, core.AbandonProposal(proposal), ErrTimeout)
	require.Nil(t, batch.proposals[0].Data)
	require.Contains(t, string(batch.encoded), "request")
}
