package member_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/member/membertest"
)

func newClientTLS(t *testing.T, files transport.TLSInfo) *tls.Config {
	config, err := files.ClientConfig()
	require.NoError(t, err)
	return config
}

func newHTTPClient(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}}
}

// callHealth returns the status code of a gRPC health check of url.
func callHealth(t *testing.T, url string, security credentials.TransportCredentials) codes.Code {
	connection, err := grpc.NewClient(strings.TrimPrefix(url, "https://"), grpc.WithTransportCredentials(security))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err = healthpb.NewHealthClient(connection).Check(ctx, &healthpb.HealthCheckRequest{})
	return status.Code(err)
}

func TestMutualTLSServesNothingWithoutATrustedCertificate(t *testing.T) {
	t.Parallel()
	authority := membertest.NewAuthority(t)
	members := []*membertest.Member{membertest.New(t, "a"), membertest.New(t, "b"), membertest.New(t, "c")}
	for _, m := range members {
		m.RequireTLS(authority.Issue(m.Name))
	}
	membertest.StartMembers(members)
	putValue(t, members[0], "key", "value")
	requireValue(t, members[1], "key", "value")

	trusted, foreign := authority.Issue("client"), membertest.NewAuthority(t).Issue("client")
	foreign.TrustedCAFile = trusted.TrustedCAFile
	target := members[0]
	statusCode, _ := fetchPage(t, newHTTPClient(newClientTLS(t, trusted)), target.ClientURL+"/readyz")
	require.Equal(t, http.StatusOK, statusCode)
	require.Equal(t, codes.OK, callHealth(t, target.ClientURL, credentials.NewTLS(newClientTLS(t, trusted))))
	require.Equal(t, codes.Unavailable, callHealth(t, target.ClientURL, insecure.NewCredentials()))
	for _, files := range []transport.TLSInfo{foreign, {TrustedCAFile: trusted.TrustedCAFile}} {
		config := newClientTLS(t, files)
		require.Equal(t, codes.Unavailable, callHealth(t, target.ClientURL, credentials.NewTLS(config)))
		for _, url := range []string{target.ClientURL, target.PeerURL} {
			// With TLS 1.3, the server's verdict on the client's certificate arrives at the first read.
			_, err := dialTLS(t, url, config).Read(make([]byte, 1))
			require.ErrorContains(t, err, "remote error: tls:", url)
		}
	}
}

func dialTLS(t *testing.T, url string, config *tls.Config) *tls.Conn {
	connection, err := tls.Dial("tcp", strings.TrimPrefix(url, "https://"), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestReplacedCertificateIsUsedWithoutARestart(t *testing.T) {
	t.Parallel()
	authority := membertest.NewAuthority(t)
	files, replacement := authority.Issue("old"), authority.Issue("new")
	m := membertest.New(t, "a")
	m.RequireTLS(files)
	membertest.StartMembers([]*membertest.Member{m})
	require.NoError(t, os.Rename(replacement.CertFile, files.CertFile))
	require.NoError(t, os.Rename(replacement.KeyFile, files.KeyFile))
	for _, url := range []string{m.ClientURL, m.PeerURL} {
		require.Equal(t, "new", dialTLS(t, url, m.ClientTLS).ConnectionState().PeerCertificates[0].Subject.CommonName)
	}
}

func TestReplacedAuthorityIsUsedWithoutARestart(t *testing.T) {
	t.Parallel()
	oldAuthority, newAuthority := membertest.NewAuthority(t), membertest.NewAuthority(t)
	members := []*membertest.Member{membertest.New(t, "a"), membertest.New(t, "b")}
	files := oldAuthority.Issue("member")
	for _, m := range members {
		m.RequireTLS(files)
	}
	membertest.StartMembers(members)
	oldClient, newClient := oldAuthority.Issue("client"), newAuthority.Issue("client")
	oldClient.TrustedCAFile = newClient.TrustedCAFile
	resuming := newClientTLS(t, files)
	resuming.ClientSessionCache, resuming.InsecureSkipVerify = tls.NewLRUClientSessionCache(1), true
	require.Equal(t, codes.OK, callHealth(t, members[0].ClientURL, credentials.NewTLS(resuming)))
	resuming.GetClientCertificate = newClientTLS(t, oldClient).GetClientCertificate

	replacement := newAuthority.Issue("member")
	for source, destination := range map[string]string{replacement.CertFile: files.CertFile, replacement.KeyFile: files.KeyFile, replacement.TrustedCAFile: files.TrustedCAFile} {
		contents, err := os.ReadFile(source)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(destination, contents, 0o600))
	}
	for _, m := range members {
		m.ClientTLS = newClientTLS(t, newClient)
	}
	// A write needs both members, so a must accept b's new connections and dial b again.
	members[1].Stop()
	members[1].Start()
	members[1].WaitUntilReady()
	putValue(t, members[0], "key", "value")
	require.Equal(t, codes.Unavailable, callHealth(t, members[0].ClientURL, credentials.NewTLS(newClientTLS(t, oldClient))))
	require.Equal(t, codes.Unavailable, callHealth(t, members[0].ClientURL, credentials.NewTLS(resuming)), "a session of the old authority")
}

func TestPeerCertificateForAnotherAddressIsRefused(t *testing.T) {
	t.Parallel()
	authority := membertest.NewAuthority(t)
	for _, skipsVerification := range []bool{false, true} {
		m := membertest.New(t, "a")
		m.RequireTLS(authority.Issue(m.Name))
		membertest.StartMembers([]*membertest.Member{m}, fmt.Sprintf("--peer-skip-client-san-verification=%t", skipsVerification))
		config := newClientTLS(t, authority.IssueForAddress("b", net.IPv4(192, 0, 2, 1)))
		config.MaxVersion = tls.VersionTLS12 // The handshake then includes the server's verdict.
		connection, err := tls.Dial("tcp", strings.TrimPrefix(m.PeerURL, "https://"), config)
		if skipsVerification {
			require.NoError(t, err)
			require.NoError(t, connection.Close())
		} else {
			require.ErrorContains(t, err, "bad certificate")
		}
		require.Equal(t, codes.OK, callHealth(t, m.ClientURL, credentials.NewTLS(config)), "clients are not checked")
	}
}
