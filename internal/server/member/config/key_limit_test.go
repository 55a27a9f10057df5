package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyLimitMustFitTheBudget(t *testing.T) {
	_, err := Parse("--memory-budget=128MiB", "--max-key-bytes=128KiB")
	require.NoError(t, err)
	_, err = Parse("--memory-budget=128MiB", "--max-key-bytes=1MiB")
	require.ErrorContains(t, err, "needs a --memory-budget of at least 1073741824 bytes")
	_, err = Parse("--memory-budget=2GiB", "--max-key-bytes=1GiB")
	require.NoError(t, err, "--max-request-bytes also limits a key")
}
