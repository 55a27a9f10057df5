package main

import (
	"context"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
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
