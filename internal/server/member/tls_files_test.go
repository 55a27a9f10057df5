package member_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/exposition"
)

func TestUnusableTLSFilesFailTheStart(t *testing.T) {
	t.Parallel()
	authority, m := membertest.NewAuthority(t), membertest.New(t, "a")
	m.RequireTLS(authority.Issue("a"))
	otherKeyPath, emptyPath := authority.Issue("b").KeyFile, filepath.Join(t.TempDir(), "empty")
	require.NoError(t, os.WriteFile(emptyPath, nil, 0o600))
	for _, test := range []struct{ flag, path, expected string }{
		{"--key-file", otherKeyPath, "does not match"},
		{"--peer-key-file", otherKeyPath, "does not match"},
		{"--trusted-ca-file", emptyPath, "no certificate"},
		{"--peer-trusted-ca-file", emptyPath, "no certificate"},
		{"--client-crl-file", emptyPath + ".missing", "no such file"},
		{"--peer-crl-file", emptyPath, "DER format"},
	} {
		settings, err := config.Parse(slices.Concat(m.Arguments, []string{test.flag, test.path})...)
		require.NoError(t, err)
		_, err = member.Start(settings, slog.New(slog.DiscardHandler))
		require.ErrorContains(t, err, test.flag)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestRejectedCertificatesAreCountedAndLoggedOnce(t *testing.T) {
	t.Parallel()
	files, foreign := membertest.NewAuthority(t).Issue("a"), membertest.NewAuthority(t).Issue("foreign")
	foreign.TrustedCAFile = files.TrustedCAFile
	m := membertest.New(t, "a")
	m.RequireTLS(files)
	readLog := m.CaptureLog()
	membertest.StartMembers([]*membertest.Member{m})
	for _, url := range slices.Repeat([]string{m.ClientURL, m.PeerURL}, 3) {
		_, err := dialTLS(t, url, newClientTLS(t, foreign)).Read(make([]byte, 1))
		require.Error(t, err)
	}
	require.Eventually(t, func() bool {
		_, page := fetchPage(t, newHTTPClient(m.ClientTLS), m.ClientURL+"/metrics")
		return strings.Contains(page, `levee_tls_rejections_total{listener="client"} 3`) && strings.Contains(page, `levee_tls_rejections_total{listener="peer"} 3`) &&
			strings.Count(readLog(), `subject="CN=foreign"`) == 2
	}, testTimeout, 10*time.Millisecond)
}

func TestCertificateExpiryFollowsTheFiles(t *testing.T) {
	t.Parallel()
	authority, m := membertest.NewAuthority(t), membertest.New(t, "a")
	files, firstExpiry := authority.Issue("a"), authority.NotAfter.Unix()
	m.RequireTLS(membertest.NewAuthority(t).Issue("a"))
	membertest.StartMembers([]*membertest.Member{m}, "--peer-cert-file", files.CertFile, "--peer-key-file", files.KeyFile, "--peer-trusted-ca-file", files.TrustedCAFile)
	requireExpiry := func(flag string, expectedSeconds int64) {
		families, err := exposition.FetchFamilies(t.Context(), newHTTPClient(m.ClientTLS), m.ClientURL)
		require.NoError(t, err)
		require.Len(t, families["levee_certificate_expiry_timestamp_seconds"].GetMetric(), 4)
		require.EqualValues(t, expectedSeconds, families.SumSeries("levee_certificate_expiry_timestamp_seconds", flag), flag)
	}
	readFile := func(path string) []byte {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return content
	}
	requireExpiry("peer-cert-file", firstExpiry)
	requireExpiry("peer-trusted-ca-file", firstExpiry)

	authority.NotAfter = authority.NotAfter.Add(time.Hour)
	later := readFile(authority.Issue("a").CertFile)
	for _, path := range []string{files.CertFile, files.TrustedCAFile} {
		require.NoError(t, os.WriteFile(path, slices.Concat(later, readFile(path)), 0o600))
	}
	requireExpiry("peer-cert-file", firstExpiry)
	requireExpiry("peer-trusted-ca-file", authority.NotAfter.Unix())
	require.NoError(t, os.Remove(files.CertFile))
	requireExpiry("peer-cert-file", 0)
}
