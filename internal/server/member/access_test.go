package member_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"levee.example/levee/internal/server/member/membertest"
)

func readFile(t *testing.T, path string) []byte {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return contents
}

func replaceFile(t *testing.T, path string, parts ...[]byte) {
	require.NoError(t, os.WriteFile(path+".new", bytes.Join(parts, nil), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}

func TestCertificateLosesItsOpenAndNewConnections(t *testing.T) {
	t.Parallel()
	first, second, third := membertest.NewAuthority(t), membertest.NewAuthority(t), membertest.NewAuthority(t)
	files, valid, revoked, distrusted := first.Issue("a"), second.Issue("valid"), second.Issue("revoked"), third.Issue("distrusted")
	authorities := [][]byte{readFile(t, files.TrustedCAFile), readFile(t, valid.TrustedCAFile), readFile(t, distrusted.TrustedCAFile)}
	valid.TrustedCAFile, revoked.TrustedCAFile, distrusted.TrustedCAFile = files.TrustedCAFile, files.TrustedCAFile, files.TrustedCAFile
	listPath := filepath.Join(t.TempDir(), "revoked.crl")
	files.TrustedCAFile = filepath.Join(t.TempDir(), "authorities.pem")
	replaceFile(t, files.TrustedCAFile, authorities...)
	replaceFile(t, listPath, first.CreateRevocationList())
	m := membertest.New(t, "a")
	m.RequireTLS(files)
	membertest.StartMembers([]*membertest.Member{m}, "--client-crl-file", listPath)
	configs := []*tls.Config{newClientTLS(t, valid), newClientTLS(t, revoked), newClientTLS(t, distrusted)}
	var closures []chan error
	for _, config := range configs {
		connection, closure := dialTLS(t, m.ClientURL, config), make(chan error, 1)
		_, err := io.WriteString(connection, http2.ClientPreface)
		require.NoError(t, err)
		framer := http2.NewFramer(connection, connection)
		require.NoError(t, framer.WriteSettings())
		_, err = framer.ReadFrame()
		require.NoError(t, err)
		go func() { _, err := io.Copy(io.Discard, connection); closure <- err }()
		closures = append(closures, closure)
	}

	replaceFile(t, files.TrustedCAFile, authorities[:2]...)
	replaceFile(t, listPath, first.CreateRevocationList(), second.CreateRevocationList(revoked))
	for _, config := range configs[1:] {
		_, err := dialTLS(t, m.ClientURL, config).Read(make([]byte, 1))
		require.ErrorContains(t, err, "remote error: tls:")
	}
	require.Eventually(t, func() bool { return len(closures[1]) > 0 && len(closures[2]) > 0 }, testTimeout, 10*time.Millisecond)
	require.Empty(t, closures[0], "the valid certificate's connection")
}

func TestRevokedPeerLosesItsOpenConnections(t *testing.T) {
	t.Parallel()
	authority, listPath := membertest.NewAuthority(t), filepath.Join(t.TempDir(), "revoked.crl")
	members, revoked := []*membertest.Member{membertest.New(t, "a"), membertest.New(t, "b")}, authority.Issue("b")
	members[0].RequireTLS(authority.Issue("a"))
	members[1].RequireTLS(revoked)
	replaceFile(t, listPath, authority.CreateRevocationList())
	membertest.StartMembers(members, "--peer-crl-file", listPath)
	replaceFile(t, listPath, authority.CreateRevocationList(revoked))
	client := members[1].NewClient()
	require.Eventually(t, func() bool {
		status, err := client.Status(t.Context(), members[1].ClientURL)
		return err == nil && status.Leader == 0
	}, testTimeout, 50*time.Millisecond)
}

func TestEmptyProcessIsNotDialedAtAnUnlistedURL(t *testing.T) {
	t.Parallel()
	members := membertest.StartCluster(t, 3)
	putValue(t, members[0], "key", "value")
	members[2].Stop()
	foreign := membertest.New(t, members[2].Name)
	initialCluster := []string{foreign.Name + "=" + foreign.PeerURL}
	for _, m := range members {
		initialCluster = append(initialCluster, m.Name+"="+m.PeerURL)
	}
	foreign.Arguments = slices.Concat(foreign.Arguments, []string{
		"--initial-cluster", strings.Join(initialCluster, ","), "--initial-advertise-peer-urls", foreign.PeerURL + "," + members[2].PeerURL,
	})
	foreign.Start()
	// A member accepts gRPC once it serves, or else after three election timeouts.
	status, err := foreign.NewClient().Status(t.Context(), foreign.ClientURL)
	require.NoError(t, err)
	require.Zero(t, status.RaftAppliedIndex)
}
