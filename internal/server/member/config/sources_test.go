package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileValuesMeanWhatTheyDoInFlags(t *testing.T) {
	expected, err := Parse("--name=01", "--initial-cluster-token=1e5", "--data-dir=no", "--enable-pprof", "--quota-backend-bytes=8GB")
	require.NoError(t, err)
	actual, err := Parse("--config-file", writeFile(t, "---\n{name: 01, initial-cluster-token: 1e5, data-dir: no, enable-pprof: yes, quota-backend-bytes: 8e+09, proxy: off}\n---\n"))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFileKeepsEveryDigitOfAnInteger(t *testing.T) {
	config, err := Parse("--config-file", writeFile(t, "quota-backend-bytes: 9223372036854775807"))
	require.NoError(t, err)
	require.EqualValues(t, int64(9223372036854775807), config.QuotaBytes)
}

func TestInvalidFilesNameTheirCause(t *testing.T) {
	for content, expected := range map[string]string{
		"name: a\ndata_dir: x":      `line 2: key "data_dir": unknown key`,
		"":                          "no settings",
		"name: a\nname: b":          "already defined",
		"name: a\n---\ndata-dir: x": "several YAML documents",
		"data-dir: {a: b}":          "cannot unmarshal",
		"watch-stall-timeout: 30":   "missing unit",
	} {
		_, err := Parse("--config-file", writeFile(t, content))
		require.ErrorContains(t, err, expected, content)
	}
}

func TestListItemInFileKeepsItsComma(t *testing.T) {
	const security = `{cert-file: c, key-file: k, trusted-ca-file: ca, allowed-cn: ["admin, production", other]}`
	config, err := Parse("--config-file", writeFile(t, "listen-client-urls: https://a:1\nlisten-peer-urls: https://a:2\n"+
		"client-transport-security: "+security+"\npeer-transport-security: "+security))
	require.NoError(t, err)
	require.Equal(t, []string{"admin, production", "other"}, config.ClientTLS.AllowedCNs)
	require.Equal(t, []string{"admin, production", "other"}, config.PeerTLS.AllowedCNs)
}

func TestListWithOnlyEmptyItemsIsRefused(t *testing.T) {
	for _, section := range []string{"client-transport-security", "peer-transport-security"} {
		for _, key := range []string{"allowed-cn", "allowed-hostname"} {
			parseList := func(list string) error {
				_, err := Parse("--config-file", writeFile(t, section+":\n  "+key+": "+list))
				return err
			}
			for _, list := range []string{"[null]", `[""]`, `[" ", ~]`, "\n  -\n"} {
				require.ErrorContains(t, parseList(list), "every item of the list is empty", "%s %s: %s", section, key, list)
			}
			require.NoError(t, parseList("[]"))
			require.NoError(t, parseList(""), "etcd's sample file has the key without a value")
		}
	}
}

func TestFileDropsNoFlagThatRestrictsAccess(t *testing.T) {
	fileFlag := " --config-file=" + writeFile(t, "name: a\n")
	for _, flag := range []string{"--trusted-ca-file=ca", "--peer-cert-allowed-cn=a", "--client-cert-auth", "--cert-file=c", "--enable-grpc-gateway=false"} {
		_, _, err := resolveConfig(t, flag+fileFlag)
		require.ErrorContains(t, err, "would be ignored beside --config-file", flag)
	}
	_, _, err := resolveConfig(t, fileFlag, "ETCD_PEER_TRUSTED_CA_FILE=ca")
	require.ErrorContains(t, err, "--peer-trusted-ca-file restricts access")
	_, _, err = resolveConfig(t, "--client-cert-auth --config-file="+writeFile(t, "client-transport-security:\n  client-cert-auth: false\n"))
	require.ErrorContains(t, err, "--client-cert-auth restricts access")
	_, _, err = resolveConfig(t, "--client-cert-auth=false"+fileFlag)
	require.NoError(t, err)
}

func TestFractionOfAByteIsNotTakenForZero(t *testing.T) {
	var size ByteSize
	require.ErrorContains(t, size.Set("0.5"), "below one byte")
	require.NoError(t, size.Set("0.0GiB"))
}
