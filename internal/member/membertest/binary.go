package membertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// BuildBinary returns the path of a levee binary for tests that need member
// processes. It builds one, unless $LEVEE_TEST_BINARY names it.
func BuildBinary(t testing.TB) string {
	if path := os.Getenv("LEVEE_TEST_BINARY"); path != "" {
		return path
	}
	path := filepath.Join(t.TempDir(), "levee")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, "levee.example/levee/cmd/levee").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}
