// Package membertest runs members inside a test's own process, on real sockets and files.
package membertest

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/localcluster"
	"levee.example/levee/internal/member"
	"levee.example/levee/internal/member/config"
)

const readyTimeout = time.Minute

// allocatedPorts keeps parallel tests from taking the ports of a member that is not running.
var allocatedPorts sync.Map

// Member is one member of a test's cluster. It is stopped when the test ends.
type Member struct {
	Name, ClientURL, PeerURL, DataDirectory string
	// Arguments are the flags of `levee serve`. A test may change them between starts.
	Arguments []string

	t       testing.TB
	running *member.Member
}

// New returns a member that has addresses and a directory, and is not started.
func New(t testing.TB, name string) *Member {
	clientPort, peerPort, err := localcluster.FindFreePorts(func(port int) bool {
		_, isAllocated := allocatedPorts.LoadOrStore(port, true)
		return isAllocated
	})
	require.NoError(t, err)
	directory := t.TempDir()
	m := &Member{
		Name: name, DataDirectory: filepath.Join(directory, "data"), t: t,
		ClientURL: fmt.Sprintf("http://127.0.0.1:%d", clientPort),
		PeerURL:   fmt.Sprintf("http://127.0.0.1:%d", peerPort),
	}
	m.Arguments = []string{
		"--name", name, "--data-dir", m.DataDirectory, "--witness-directory", filepath.Join(directory, "witness"),
		"--listen-client-urls", m.ClientURL, "--listen-peer-urls", m.PeerURL,
		"--memory-budget", "256MiB", "--log-segment-size", "4MiB", "--log-level", "warn",
	}
	t.Cleanup(m.Stop)
	return m
}

// StartCluster starts memberCount members with extra flags, and waits until each one serves.
func StartCluster(t testing.TB, memberCount int, arguments ...string) []*Member {
	members := make([]*Member, memberCount)
	initialCluster := make([]string, memberCount)
	for index := range members {
		members[index] = New(t, fmt.Sprintf("m%d", index))
		initialCluster[index] = members[index].Name + "=" + members[index].PeerURL
	}
	for _, m := range members {
		m.Arguments = append(append(m.Arguments, "--initial-cluster", strings.Join(initialCluster, ",")), arguments...)
		m.Start()
	}
	for _, m := range members {
		m.WaitUntilReady()
	}
	return members
}

// Start starts the member, and does not wait until it serves.
func (m *Member) Start() {
	settings, err := config.Parse(m.Arguments...)
	require.NoError(m.t, err)
	logger := slog.New(slog.NewTextHandler(m.t.Output(), &slog.HandlerOptions{Level: slog.Level(settings.LogLevel)}))
	m.running, err = member.Start(settings, logger.With("member", m.Name))
	require.NoError(m.t, err)
}

// Stop stops the member if it runs.
func (m *Member) Stop() {
	if running := m.running; running != nil {
		m.running = nil
		require.NoError(m.t, running.Stop())
	}
}

// WaitUntilReady waits until the member serves a linearizable read.
func (m *Member) WaitUntilReady() {
	client := m.NewClient()
	require.Eventually(m.t, func() bool {
		ctx, cancel := context.WithTimeout(m.t.Context(), 5*time.Second)
		defer cancel()
		_, err := client.Get(ctx, "ready")
		return err == nil
	}, readyTimeout, 10*time.Millisecond, "member %s does not serve", m.Name)
	require.NoError(m.t, client.Close())
}

// NewClient returns a client of this member alone. It is closed when the test ends.
func (m *Member) NewClient() *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.ClientURL}, Logger: zap.NewNop()})
	require.NoError(m.t, err)
	m.t.Cleanup(func() { _ = client.Close() })
	return client
}
