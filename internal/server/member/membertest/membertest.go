// Package membertest runs members inside a test's own process, on real sockets and files.
package membertest

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/tools/localcluster"
)

const readyTimeout = time.Minute

// Member is one member of a test's cluster. It is stopped when the test ends.
type Member struct {
	Name, ClientURL, PeerURL, DataDirectory string
	// Arguments are the flags of `levee serve`. A test may change them between starts.
	Arguments []string
	// LogFileSystem, if not nil, carries the operations on the log's files.
	LogFileSystem vfs.FS
	// ClientTLS is what NewClient uses. RequireTLS sets it.
	ClientTLS *tls.Config

	t         testing.TB
	running   *member.Member
	logOutput io.Writer
}

// New returns a member that has addresses and a directory, and is not started.
func New(t testing.TB, name string) *Member {
	ports, err := localcluster.ReserveFreePorts()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Close()) })
	directory := t.TempDir()
	m := &Member{
		Name: name, DataDirectory: filepath.Join(directory, "data"), t: t, logOutput: t.Output(),
		ClientURL: fmt.Sprintf("http://127.0.0.1:%d", ports.ClientPort),
		PeerURL:   fmt.Sprintf("http://127.0.0.1:%d", ports.PeerPort),
	}
	m.Arguments = []string{
		"--name", name, "--data-dir", m.DataDirectory, "--witness-directory", filepath.Join(directory, "witness"),
		"--state-directory", filepath.Join(directory, "state"),
		"--listen-client-urls", m.ClientURL, "--listen-peer-urls", m.PeerURL,
		"--memory-budget", "256MiB", "--log-segment-size", "4MiB", "--log-level", "warn",
	}
	t.Cleanup(m.Stop)
	return m
}

// RequireTLS makes the member use files for mutual TLS with its clients and its peers.
func (m *Member) RequireTLS(files transport.TLSInfo) {
	m.ClientURL, m.PeerURL = strings.Replace(m.ClientURL, "http:", "https:", 1), strings.Replace(m.PeerURL, "http:", "https:", 1)
	m.Arguments = append(m.Arguments, "--listen-client-urls", m.ClientURL, "--listen-peer-urls", m.PeerURL)
	for _, prefix := range []string{"--", "--peer-"} {
		m.Arguments = append(m.Arguments, prefix+"cert-file", files.CertFile, prefix+"key-file", files.KeyFile,
			prefix+"trusted-ca-file", files.TrustedCAFile, prefix+"client-cert-auth")
	}
	var err error
	m.ClientTLS, err = files.ClientConfig()
	require.NoError(m.t, err)
}

// StartCluster starts memberCount members with extra flags, and waits until each one serves.
func StartCluster(t testing.TB, memberCount int, arguments ...string) []*Member {
	members := make([]*Member, memberCount)
	for index := range members {
		members[index] = New(t, fmt.Sprintf("m%d", index))
	}
	StartMembers(members, arguments...)
	return members
}

// StartMembers starts members as a new cluster with extra flags, and waits until each one serves.
func StartMembers(members []*Member, arguments ...string) {
	var initialCluster []string
	for _, m := range members {
		initialCluster = append(initialCluster, m.Name+"="+m.PeerURL)
	}
	for _, m := range members {
		m.Arguments = append(append(m.Arguments, "--initial-cluster", strings.Join(initialCluster, ",")), arguments...)
		m.Start()
	}
	for _, m := range members {
		m.WaitUntilReady()
	}
}

// Start starts the member, and does not wait until it serves.
func (m *Member) Start() {
	settings, err := config.Parse(m.Arguments...)
	require.NoError(m.t, err)
	settings.LogFileSystem, settings.HasSmallDiskReserve = m.LogFileSystem, true
	logger := slog.New(slog.NewTextHandler(m.logOutput, &slog.HandlerOptions{Level: slog.Level(settings.LogLevel)}))
	m.running, err = member.Start(settings, logger.With("member", m.Name))
	require.NoError(m.t, err)
}

// CaptureLog returns a function that reads what the member has logged since its next start.
func (m *Member) CaptureLog() (readLog func() string) {
	file, err := os.Create(m.DataDirectory + ".log")
	require.NoError(m.t, err)
	m.t.Cleanup(func() { require.NoError(m.t, file.Close()) })
	m.logOutput = io.MultiWriter(m.logOutput, file)
	return func() string {
		contents, err := os.ReadFile(file.Name())
		require.NoError(m.t, err)
		return string(contents)
	}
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
		_, err := client.AuthStatus(ctx)
		return err == nil
	}, readyTimeout, 10*time.Millisecond, "member %s does not serve", m.Name)
	require.NoError(m.t, client.Close())
}

// GetRoutes returns what clients can call on the running member.
func (m *Member) GetRoutes() member.Routes { return m.running.GetRoutes() }

// NewClient returns a client of this member alone. It is closed when the test ends.
func (m *Member) NewClient() *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.ClientURL}, TLS: m.ClientTLS, Logger: zap.NewNop()})
	require.NoError(m.t, err)
	m.t.Cleanup(func() { _ = client.Close() })
	return client
}
