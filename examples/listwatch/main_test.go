package main

import (
	"bufio"
	"context"
	"io"
	"log"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member/membertest"
)

func TestListedKeysAndChangesArePrinted(t *testing.T) {
	member := membertest.StartCluster(t, 1)[0]
	writer := member.NewClient()
	_, err := writer.Put(t.Context(), "/fleet/a", "1")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	input, output := io.Pipe()
	go func() {
		output.CloseWithError(printChanges(ctx, log.New(output, "", 0), []string{member.ClientURL}, "/fleet/"))
	}()
	lines := bufio.NewScanner(input)
	require.True(t, lines.Scan())
	require.Equal(t, `PUT "/fleet/a" = "1"`, lines.Text())
	_, err = writer.Delete(t.Context(), "/fleet/a")
	require.NoError(t, err)
	require.True(t, lines.Scan())
	require.Equal(t, `DELETE "/fleet/a"`, lines.Text())
	cancel()
	require.False(t, lines.Scan())
	require.ErrorIs(t, lines.Err(), context.Canceled)
}
