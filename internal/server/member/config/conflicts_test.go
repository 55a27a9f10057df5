package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysThatGiveASettingDifferentValuesAreRefused(t *testing.T) {
	for flag, content := range map[string]string{
		"client-cert-auth":       "client-cert-auth: true\nclient-transport-security: {client-cert-auth: false}",
		"peer-client-cert-auth":  "peer-client-cert-auth: true\npeer-transport-security: {client-cert-auth: false}",
		"trusted-ca-file":        "trusted-ca-file: a\nclient-transport-security: {trusted-ca-file: b}",
		"client-cert-allowed-cn": "client-cert-allowed-cn: a\nclient-transport-security: {allowed-cn: [a, b]}",
		"peer-cert-allowed-cn":   "peer-transport-security:\n  {allowed-cn: a, cert-allowed-cn: b}",
		"max-learners":           "max-learners: 1\nexperimental-max-learners: 2",
	} {
		_, err := Parse("--config-file", writeFile(t, content))
		require.ErrorContains(t, err, "which also sets --"+flag+":")
		require.ErrorContains(t, err, "line 2")
	}
}

func TestEqualOrEmptyValueIsNoConflict(t *testing.T) {
	config, err := Parse("--config-file", writeFile(t, "listen-client-urls: https://a:1\nclient-cert-auth: yes\nclient-cert-allowed-cn: a\ncert-file: c\n"+
		"client-transport-security: {client-cert-auth: true, allowed-cn: [], cert-file: , key-file: k, trusted-ca-file: ca}"))
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, config.ClientTLS.AllowedCNs)
	require.Equal(t, "c", config.ClientTLS.CertFile)
}

func TestPlaintextPeerURLIsAcceptedOnlyWhileTLSIsBeingEnabled(t *testing.T) {
	parseURLs := func(listened, advertised string) error {
		_, err := Parse(append(strings.Fields("--peer-cert-file=c --peer-key-file=k --peer-trusted-ca-file=ca"),
			"--listen-peer-urls", listened, "--initial-advertise-peer-urls", advertised)...)
		return err
	}
	require.NoError(t, parseURLs("http://a:1,https://a:2", "http://a:1"))
	require.ErrorContains(t, parseURLs("http://a:1", "http://a:1"), "http://a:1 would serve without the certificate")
	require.ErrorContains(t, parseURLs("http://a:1,https://a:2", "https://a:2"), "http://a:1 would serve without the certificate")
}

func TestForcedClusterNeedsAPeerURLThatOthersCanDial(t *testing.T) {
	arguments := []string{"--force-new-cluster", "--listen-peer-urls=http://0.0.0.0:1"}
	_, err := Parse(arguments...)
	require.ErrorContains(t, err, "set --initial-advertise-peer-urls")
	_, err = Parse(append(arguments, "--initial-advertise-peer-urls=http://a:1")...)
	require.NoError(t, err)
}
