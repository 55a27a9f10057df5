package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
)

func TestSnapshotStatusAndRestore(t *testing.T) {
	source := membertest.StartCluster(t, 1)[0]
	_, err := source.NewClient().Put(t.Context(), "key", "value")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup.db")
	_, err = runCommand(t, "snapshot", "save", path, "--endpoints", source.ClientURL)
	require.NoError(t, err)

	output, err := runCommand(t, "snapshot", "status", path)
	require.NoError(t, err)
	require.Regexp(t, `(?s)Revision: +2\n.*Keys: +1\n.*\(verified\)`, output)
	output, err = runCommand(t, "snapshot", "status", path, "-w", "json")
	require.NoError(t, err)
	require.Contains(t, output, `"totalKey":1`)
	_, err = runCommand(t, "snapshot", "status", path, "-w", "yaml")
	require.ErrorContains(t, err, "--write-out")

	restored := membertest.New(t, "restored")
	output, err = runCommand(t, "snapshot", "restore", path, "--name", restored.Name, "--data-dir", restored.DataDirectory,
		"--initial-advertise-peer-urls", restored.PeerURL, "--bump-revision", "100", "--mark-compacted", "--keep-revisions")
	require.NoError(t, err)
	require.Contains(t, output, "at revision 2")
	restored.Start()
	restored.WaitUntilReady()
	response, err := restored.NewClient().Get(t.Context(), "key")
	require.NoError(t, err)
	require.Equal(t, "value", string(response.Kvs[0].Value))
	require.GreaterOrEqual(t, response.Header.Revision, int64(102))
}

func TestSnapshotSaveWithoutMajorityNeedsAllowStale(t *testing.T) {
	t.Parallel()
	for name, isRebooted := range map[string]bool{"cut off": false, "waiting after a reboot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := membertest.StartCluster(t, 2)
			source := members[0]
			// The second entry makes the commit index of the first one durable.
			for range 2 {
				_, err := source.NewClient().Put(t.Context(), "key", "value")
				require.NoError(t, err)
			}
			members[1].Stop()
			if isRebooted {
				source.Stop()
				source.Arguments = append(source.Arguments, "--witness-directory", t.TempDir())
				source.Start()
				status, err := source.NewClient().Status(t.Context(), source.ClientURL)
				require.NoError(t, err)
				require.Contains(t, strings.Join(status.Errors, "\n"), members[1].PeerURL)
			}
			directory := t.TempDir()
			arguments := []string{"snapshot", "save", filepath.Join(directory, "backup.db"), "--endpoints", source.ClientURL, "-w", "json"}
			_, err := runCommand(t, arguments...)
			require.ErrorContains(t, err, "--allow-stale")
			files, err := os.ReadDir(directory)
			require.NoError(t, err)
			require.Empty(t, files)

			output, err := runCommand(t, append(arguments, "--allow-stale")...)
			require.NoError(t, err)
			require.Contains(t, output, `"totalKey":1`)
		})
	}
}

func TestSnapshotSaveFailsWithoutData(t *testing.T) {
	t.Parallel()
	empty, stopped := membertest.New(t, "empty"), membertest.New(t, "stopped")
	empty.Arguments = append(empty.Arguments, "--initial-cluster", "empty="+empty.PeerURL+",stopped="+stopped.PeerURL)
	empty.Start()
	path := filepath.Join(t.TempDir(), "backup.db")
	for expectedText, flags := range map[string][]string{
		"has no data":        {"--endpoints", empty.ClientURL, "--allow-stale"},
		"connection refused": {"--endpoints", stopped.ClientURL},
		stopped.ClientURL:    {"--endpoints", empty.ClientURL + "," + stopped.ClientURL},
	} {
		_, err := runCommand(t, append([]string{"snapshot", "save", path}, flags...)...)
		require.ErrorContains(t, err, expectedText)
		require.NoFileExists(t, path)
	}
}

func TestSnapshotSaveWithTLS(t *testing.T) {
	t.Parallel()
	source, authority := membertest.New(t, "source"), membertest.NewAuthority(t)
	source.RequireTLS(authority.Issue(source.Name))
	membertest.StartMembers([]*membertest.Member{source})
	files := authority.Issue("client")
	output, err := runCommand(t, "snapshot", "save", filepath.Join(t.TempDir(), "backup.db"), "--endpoints", source.ClientURL,
		"--cacert", files.TrustedCAFile, "--cert", files.CertFile, "--key", files.KeyFile)
	require.NoError(t, err)
	require.Contains(t, output, "(verified)")
}
