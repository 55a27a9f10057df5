package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/transfer/follow"
)

func TestTenantCommandsOmitEtcdBesideItsStandby(t *testing.T) {
	t.Parallel()
	m := startEtcdMigration(t)
	m.startUntil("following the source")
	bothClusters := follow.Cluster{Endpoints: []string{m.source.endpoints[0], m.target.ClientURL}}
	// On a busy machine, a cluster can miss the timeout of one probe.
	require.Eventually(t, func() bool { return follow.FindServingEndpoint(t.Context(), bothClusters) == m.target.ClientURL }, waitTimeout/2, 10*pollInterval)
	require.NoError(t, startProcess(t, m.binary, "tenant", "list", "--endpoints", m.target.ClientURL).waitForExit())
}
