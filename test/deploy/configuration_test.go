package deploy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/config"
)

func TestShippedConfigurationRestrictsPeerNames(t *testing.T) {
	settings, err := config.Parse("--config-file", "../../deploy/systemd/levee.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, settings.PeerTLS.AllowedCNs, "clients and peers share one authority")
}
