package member_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"

	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/member/membertest"
)

func convertToHTTPS(url string) string { return strings.Replace(url, "http:", "https:", 1) }

func TestPeerTLSIsEnabledByRollingRestarts(t *testing.T) {
	t.Parallel()
	files, members := membertest.NewAuthority(t).Issue("peer"), membertest.StartCluster(t, 3)
	restartMember := func(m *membertest.Member, arguments ...string) {
		m.Stop()
		m.Arguments = append(m.Arguments, arguments...)
		m.Start()
		m.WaitUntilReady()
		putValue(t, m, "key", m.PeerURL)
	}
	secureURLs := map[*membertest.Member]string{}
	for _, m := range members {
		secureURLs[m] = convertToHTTPS(membertest.New(t, "unused").PeerURL)
		restartMember(m, "--listen-peer-urls", m.PeerURL+","+secureURLs[m], "--initial-advertise-peer-urls", m.PeerURL,
			"--peer-cert-file", files.CertFile, "--peer-key-file", files.KeyFile, "--peer-trusted-ca-file", files.TrustedCAFile, "--peer-client-cert-auth")
	}
	for _, m := range members {
		client := m.NewClient()
		status, err := client.Status(t.Context(), m.ClientURL)
		require.NoError(t, err)
		m.PeerURL = secureURLs[m]
		_, err = client.MemberUpdate(t.Context(), status.Header.MemberId, []string{m.PeerURL})
		require.NoError(t, err)
		restartMember(m, "--listen-peer-urls", m.PeerURL, "--initial-advertise-peer-urls", m.PeerURL)
	}
	requireValue(t, members[0], "key", members[2].PeerURL)
}

func TestHTTPAndHTTPSShareAPortWithAutomaticCertificates(t *testing.T) {
	t.Parallel()
	members := []*membertest.Member{membertest.New(t, "a"), membertest.New(t, "b")}
	for _, m := range members {
		m.PeerURL = convertToHTTPS(m.PeerURL)
		m.Arguments = append(m.Arguments, "--listen-client-urls", m.ClientURL+","+convertToHTTPS(m.ClientURL), "--listen-peer-urls", m.PeerURL)
	}
	m := members[0]
	readLog := m.CaptureLog()
	membertest.StartMembers(members, "--auto-tls", "--peer-auto-tls", "--log-level=info")
	putValue(t, m, "key", "value")
	m.ClientURL, m.ClientTLS = convertToHTTPS(m.ClientURL), &tls.Config{InsecureSkipVerify: true}
	requireValue(t, m, "key", "value")
	require.Contains(t, readLog(), "ready to serve client requests")
	certificate := dialTLS(t, m.ClientURL, m.ClientTLS).ConnectionState().PeerCertificates[0]
	m.Stop()
	m.Start()
	require.True(t, certificate.Equal(dialTLS(t, m.ClientURL, m.ClientTLS).ConnectionState().PeerCertificates[0]))
}

func TestUnixSocketsServeClientsAndPeers(t *testing.T) {
	t.Chdir(t.TempDir())
	members := []*membertest.Member{membertest.New(t, "a"), membertest.New(t, "b"), membertest.New(t, "c")}
	for _, m := range members {
		m.ClientURL, m.PeerURL = "unix://"+m.Name+":2379", "unixs://"+m.Name+":2380"
		m.Arguments = append(m.Arguments, "--listen-client-urls", m.ClientURL, "--listen-peer-urls", m.PeerURL, "--peer-auto-tls")
	}
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: "a:2379"})
	require.NoError(t, err)
	stale.SetUnlinkOnClose(false)
	require.NoError(t, stale.Close())
	members[1].ClientURL = "unix://" + filepath.Join(t.TempDir(), "b")
	members[1].Arguments = append(members[1].Arguments, "--listen-client-urls", members[1].ClientURL)
	membertest.StartMembers(members[:2])

	require.NoError(t, os.WriteFile("file:1", nil, 0o600))
	for _, url := range []string{members[0].ClientURL, "unix://file:1"} {
		settings, err := config.Parse(append(members[2].Arguments, "--listen-client-urls", url)...)
		require.NoError(t, err)
		_, err = member.Start(settings, slog.New(slog.DiscardHandler))
		require.ErrorContains(t, err, "address already in use")
	}
	value := strings.Repeat("v", 1<<20)
	putValue(t, members[0], "key", value)
	requireValue(t, members[1], "key", value)
}

func TestHTTP2CarriesProbesAndGRPCWithAnyALPNOffer(t *testing.T) {
	t.Parallel()
	m := membertest.New(t, "a")
	m.RequireTLS(membertest.NewAuthority(t).Issue("a"))
	membertest.StartMembers([]*membertest.Member{m})
	for _, offersHTTP1 := range []bool{false, true} {
		transport := &http.Transport{TLSClientConfig: m.ClientTLS.Clone(), Protocols: new(http.Protocols), DisableKeepAlives: true}
		transport.Protocols.SetHTTP1(offersHTTP1)
		transport.Protocols.SetHTTP2(true)
		client := &http.Client{Transport: transport}
		statusCode, page := fetchPage(t, client, m.ClientURL+"/health")
		require.Equal(t, http.StatusOK, statusCode, page)

		response, err := client.Post(m.ClientURL+pb.Maintenance_Status_FullMethodName, "application/grpc", bytes.NewReader(make([]byte, 5)))
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, "0", response.Trailer.Get("grpc-status"))
	}
	offer := m.ClientTLS.Clone()
	offer.NextProtos = []string{"http/1.1", "h2"}
	require.Equal(t, codes.OK, callHealth(t, m.ClientURL, credentials.NewTLS(offer)))

	// gRPC's C and Java clients disable server push, and then wait for the server's SETTINGS.
	offer = m.ClientTLS.Clone()
	offer.NextProtos = []string{"h2"}
	connection := dialTLS(t, m.ClientURL, offer)
	_, err := io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}))
	frame, err := framer.ReadFrame()
	require.NoError(t, err)
	require.NoError(t, framer.WritePing(false, [8]byte{}))
	for frame.Header().Type != http2.FramePing {
		frame, err = framer.ReadFrame()
		require.NoError(t, err)
	}
}
