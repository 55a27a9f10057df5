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
