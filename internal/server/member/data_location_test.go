package member_test

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/member/membertest"
)

func TestMistypedDataDirectoryFoundsNoClusterUntilTheDataIsDeleted(t *testing.T) {
	t.Parallel()
	m := membertest.StartCluster(t, 1)[0]
	m.Stop()
	m.Arguments = slices.Concat(m.Arguments, []string{"--data-dir", t.TempDir(), "--witness-directory", t.TempDir()})
	settings, err := config.Parse(m.Arguments...)
	require.NoError(t, err)
	// A service manager repeats the start.
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		require.ErrorContains(t, member.Run(ctx, settings, slog.New(slog.DiscardHandler)), m.DataDirectory+`" has this member's data`)
		cancel()
	}
	require.NoError(t, os.RemoveAll(m.DataDirectory))
	m.Start()
	m.WaitUntilReady()
}
