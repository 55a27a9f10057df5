package space

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/verify/verifytest"
	"levee.example/levee/internal/server/member/membertest"
)

func TestMigrationStopsAtAFullTargetAndResumesOnALargerDisk(t *testing.T) {
	const targetDiskBytes = 128 << 20
	const keyCount = 128
	target := startCluster(t, 1, targetDiskBytes)
	sourceMember, targetMember := membertest.StartCluster(t, 1)[0], target.getLeader()
	writer := sourceMember.NewClient()
	for index := range keyCount {
		_, err := writer.Put(t.Context(), formatKey(index), generateBytes(uint64(index), targetDiskBytes/keyCount))
		require.NoError(t, err)
	}
	runCutover := func() (string, error) {
		output, err := exec.CommandContext(t.Context(), verifytest.GetServerCommand(t)[0], "migrate", "cutover", "--fence-timeout=1m",
			"--source-endpoints", sourceMember.ClientURL, "--endpoints", targetMember.ClientURL, "--work-dir", t.TempDir()).CombinedOutput()
		return string(output), err
	}
	output, err := runCutover()
	require.Error(t, err)
	require.Contains(t, output, "database space exceeded")

	target.resizeDisk(targetMember, 4*targetDiskBytes)
	reader := target.openClient(targetMember)
	// The member measures its disk periodically, and raises the alarm again until then.
	target.waitUntil("the cutover succeeds", func() bool {
		reader.disarmAlarms()
		output, err := runCutover()
		t.Log(output)
		return err == nil
	})
	reader.requireKeyCount(keyCount)
}
