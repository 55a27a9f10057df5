package deploy

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/config"
)

func TestSystemdUnitAndItsFileAreValidSettings(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/systemd/levee.service")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^ExecStart=\S+ serve (.*)$`).FindStringSubmatch(string(unit))
	require.NotNil(t, match)
	settings, err := config.Parse(strings.Fields(strings.ReplaceAll(match[1], "/etc/levee/", "../../deploy/systemd/"))...)
	require.NoError(t, err)
	require.Len(t, settings.InitialCluster, 3)
	require.Equal(t, "/var/lib/levee", settings.DataDirectory)
	require.Equal(t, "/run/levee", settings.WitnessDirectory)
	require.Equal(t, "/var/lib/levee-state", settings.StateDirectory)
	require.Contains(t, string(unit), "StateDirectory=levee levee-state\n")
}
