package snapshot

import (
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// measureAnonymousBytes includes the memory outside the Go heap.
func measureAnonymousBytes(t *testing.T) int {
	debug.FreeOSMemory()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kibibytes << 10
}

func TestMergeDoesNotHoldAValueOfEachRun(t *testing.T) {
	const rowCount, valueSizeBytes, childVariable = 200, 1 << 20, "LEVEE_TEST_SORT_PROCESS"
	t.Parallel()
	// The measurement needs a process without other tests.
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	var beforeMergeBytes, duringMergeBytes int
	produce := func(addRow rowFunc) error {
		for index := range uint32(rowCount) {
			// The two keys make all runs overlap.
			require.NoError(t, addRow(binary.BigEndian.AppendUint32(nil, rowCount+index), nil))
			require.NoError(t, addRow(binary.BigEndian.AppendUint32(nil, index), make([]byte, valueSizeBytes)))
		}
		beforeMergeBytes = measureAnonymousBytes(t)
		return nil
	}
	require.NoError(t, sortRows(t.Context(), filepath.Join(t.TempDir(), "sort"), 7*valueSizeBytes, produce, func(_, _ []byte) error {
		if duringMergeBytes == 0 {
			duringMergeBytes = measureAnonymousBytes(t)
		}
		return nil
	}))
	require.Less(t, duringMergeBytes-beforeMergeBytes, rowCount*valueSizeBytes/5)
}
