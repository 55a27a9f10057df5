package main

import (
	"context"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"levee.example/levee/internal/tools/localcluster/binarytest"
)

// It is not parallel, because the signal reaches every snapshot command of the process.
func TestHangupDuringASaveLeavesNoFile(t *testing.T) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	defer signal.Stop(signals)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(stream.Context(), time.Minute)
		defer cancel()
		<-ctx.Done()
		return ctx.Err()
	}))
	go func() { _ = server.Serve(listener) }() // Stop ends it.
	defer server.Stop()

	directory := t.TempDir()
	_, err = runCommand(t, "snapshot", "save", "--endpoints", listener.Addr().String(), filepath.Join(directory, "backup.db"))
	require.ErrorContains(t, err, "canceled")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// SIGPIPE would end the command at its first progress line, before it has deleted its temporary files.
func TestClosedOutputDoesNotKillASnapshotCommand(t *testing.T) {
	t.Parallel()
	path, err := binarytest.BuildUnlessProvided(t.Context(), t.TempDir())
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	command := exec.CommandContext(t.Context(), path, "snapshot", "status", filepath.Join(t.TempDir(), "missing.db"))
	command.Stderr = writer
	err = command.Run()
	require.NoError(t, writer.Close())
	require.EqualError(t, err, "exit status 1")
}
