package etcdctl

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/verifytest"
)

func requireFailure(t *testing.T, command *exec.Cmd, expectedText string) {
	t.Helper()
	output, err := command.CombinedOutput()
	require.Error(t, err, "%s: %s", command, output)
	require.Contains(t, string(output), expectedText)
}

func TestAuthCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runCommand("--user dns:unknown put /skydns/a 1")
	for _, commandLine := range []string{
		"user add root:first", "user grant-role root root", "user add dns:second", "role add records",
		"role grant-permission records --prefix readwrite /skydns/", "user grant-role dns records",
	} {
		c.runCommand(commandLine)
	}
	require.Equal(t, "Authentication Enabled\n", c.runCommand("auth enable"))
	require.Equal(t, "Authentication Status: true\nAuthRevision: 7\n", c.runCommand("auth status"))
	require.Equal(t, "dns\nroot\n", c.runCommand("--user root:first user list"))
	require.Equal(t, "records\n", c.runCommand("--user root:first role list"))
	require.Contains(t, c.runCommand("--user dns:second user get dns --detail"), "[/skydns/, /skydns0) (prefix /skydns/)")
	for _, endpoint := range c.endpoints {
		require.Equal(t, "/skydns/a\n1\n", c.runCommand("--user dns:second get --prefix /skydns/ --endpoints "+endpoint))
	}
	require.Equal(t, len(c.endpoints), strings.Count(c.runCommand("--user dns:second endpoint health"), "is healthy"))
	requireFailure(t, c.newCommand("--user dns:second put other 1"), "permission denied")
	requireFailure(t, c.newCommand("get /skydns/a"), "user name is empty")

	for _, commandLine := range []string{"top --stored", "snapshot save " + filepath.Join(t.TempDir(), "backup")} {
		newCommand := func(flags string) *exec.Cmd {
			return exec.Command(verifytest.GetServerCommand(t)[0], strings.Fields(commandLine+" --endpoints "+c.endpoints[0]+" "+flags)...)
		}
		requireFailure(t, newCommand(""), "user name is empty")
		requireFailure(t, newCommand("--user root"), "--password")
		requireFailure(t, newCommand("--user root:wrong"), "authentication failed")
		requireFailure(t, newCommand("--user dns:second"), "permission denied")
		output, err := newCommand("--user root --password first").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}

	c.runWithInput("--user root:first user passwd dns --interactive=false", "third\n")
	requireFailure(t, c.newCommand("--user dns:second get /skydns/a"), "authentication failed")
	c.runCommand("--user root:first role revoke-permission records --prefix /skydns/")
	requireFailure(t, c.newCommand("--user dns:third get /skydns/a"), "permission denied")
	for _, commandLine := range []string{"user revoke-role dns records", "role delete records", "user delete dns", "auth disable"} {
		c.runCommand("--user root:first " + commandLine)
	}
	require.Equal(t, "OK\n", c.runCommand("put other 1"))
}
