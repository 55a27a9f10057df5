package main

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPromotionNeedsTheAnswerYes(t *testing.T) {
	for input, isConfirmed := range map[string]bool{"yes\n": true, "yes\r\n": true, "no\n": false, "\n": false, "": false} {
		require.Equal(t, isConfirmed, confirmPromotion(t.Context(), strings.NewReader(input), io.Discard) == nil, "input %q", input)
	}
}

func TestDefaultWorkDirectoryOfAMigrationIsInTheStateDirectory(t *testing.T) {
	stateHome := t.TempDir()
	t.Setenv("XDG_STATE_HOME", stateHome)
	for flagValue, expected := range map[string]string{"": filepath.Join(stateHome, "levee", "migrate"), "work": "work"} {
		actual, err := (&migrationFlags{workDirectory: flagValue}).resolveWorkDirectory()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
