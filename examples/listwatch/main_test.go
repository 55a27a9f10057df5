package main

import (
	"bufio"
	"context"
	"io"
	"log"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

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

func TestEachChangeOfABacklogIsPrinted(t *testing.T) {
	member := membertest.StartCluster(t, 1)[0]
	writer := member.NewClient()
	_, err := writer.Put(t.Context(), "/fleet/a", "1")
	require.NoError(t, err)
	input, output := io.Pipe()
	defer func() { require.NoError(t, input.Close()) }()
	go func() {
		output.CloseWithError(printChanges(t.Context(), log.New(output, "", 0), []string{member.ClientURL}, "/fleet/"))
	}()
	// The program stays blocked within the first line of its list while the backlog is written.
	_, err = input.Read(make([]byte, 1))
	require.NoError(t, err)
	for _, operation := range []clientv3.Op{clientv3.OpPut("/fleet/b", "1"), clientv3.OpDelete("/fleet/b"), clientv3.OpPut("/fleet/b", "2")} {
		_, err := writer.Do(t.Context(), operation)
		require.NoError(t, err)
	}
	lines := bufio.NewScanner(input)
	require.True(t, lines.Scan())
	for _, expected := range []string{`PUT "/fleet/b" = "1"`, `DELETE "/fleet/b"`, `PUT "/fleet/b" = "2"`} {
		require.True(t, lines.Scan())
		require.Equal(t, expected, lines.Text())
	}
}
