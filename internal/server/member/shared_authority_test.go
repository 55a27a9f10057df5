package member_test

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/member/membertest"
)

func TestRevokedClientIsRejectedOnThePeerPort(t *testing.T) {
	t.Parallel()
	authority, m, listPath := membertest.NewAuthority(t), membertest.New(t, "a"), filepath.Join(t.TempDir(), "revoked.crl")
	revoked := authority.Issue("revoked")
	replaceFile(t, listPath, authority.CreateRevocationList(revoked))
	m.RequireTLS(authority.Issue("a"))
	membertest.StartMembers([]*membertest.Member{m}, "--client-crl-file", listPath)
	_, err := dialTLS(t, m.PeerURL, newClientTLS(t, revoked)).Read(make([]byte, 1))
	require.ErrorContains(t, err, "remote error: tls: bad certificate")
}

func TestAllowedClientNamesNeedARestrictedPeerPort(t *testing.T) {
	t.Parallel()
	m := membertest.New(t, "a")
	m.RequireTLS(membertest.NewAuthority(t).Issue("a"))
	startMember := func(arguments ...string) error {
		settings, err := config.Parse(slices.Concat(m.Arguments, arguments)...)
		require.NoError(t, err)
		started, err := member.Start(settings, slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		return started.Stop()
	}
	for _, flag := range []string{"--client-cert-allowed-cn=a", "--client-cert-allowed-hostname=a"} {
		require.ErrorContains(t, startMember(flag), "share an authority")
	}
	require.NoError(t, startMember("--client-cert-allowed-cn=a", "--peer-cert-allowed-cn=a"))
	require.NoError(t, startMember("--client-cert-allowed-cn=a", "--peer-trusted-ca-file", membertest.NewAuthority(t).Issue("b").TrustedCAFile))
}
