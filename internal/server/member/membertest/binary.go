package membertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/localcluster/binarytest"
)

// BuildBinary returns the path of a levee binary for tests that need member
// processes. It builds one, unless $LEVEE_TEST_BINARY names it.
func BuildBinary(t testing.TB) string {
	path, err := binarytest.BuildUnlessProvided(t.Context(), t.TempDir())
	require.NoError(t, err)
	return path
}
