package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func resolveConfig(t *testing.T, arguments string, environment ...string) (*Config, []string, error) {
	t.Helper()
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	config := Bind(flags)
	if err := flags.Parse(strings.Fields(arguments)); err != nil {
		return nil, nil, err
	}
	notices, err := config.Resolve(flags, environment)
	return config, notices, err
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "etcd.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestDefaultsDescribeOneMemberOnLocalhost(t *testing.T) {
	config, err := Parse()
	require.NoError(t, err)
	require.Equal(t, InitialCluster{"default": {"http://localhost:2380"}}, config.InitialCluster)
	require.Equal(t, []string{"http://localhost:2379"}, config.AdvertiseClientURLs.GetStrings())
	require.Equal(t, "default.levee", config.DataDirectory)
}

func TestKubeadmFlagsAreAccepted(t *testing.T) {
	config, notices, err := resolveConfig(t, `--name=a --data-dir=/var/lib/etcd --listen-client-urls=https://127.0.0.1:2379,https://192.0.2.1:2379
		--advertise-client-urls=https://192.0.2.1:2379 --listen-peer-urls=https://192.0.2.1:2380 --initial-advertise-peer-urls=https://192.0.2.1:2380
		--initial-cluster=a=https://192.0.2.1:2380 --cert-file=c --key-file=k --trusted-ca-file=ca --client-cert-auth=true
		--peer-cert-file=c --peer-key-file=k --peer-trusted-ca-file=ca --peer-client-cert-auth=true --listen-metrics-urls=http://127.0.0.1:2381
		--snapshot-count=10000 --feature-gates=InitialCorruptCheck=true --experimental-initial-corrupt-check=true --experimental-watch-progress-notify-interval=5s`)
	require.NoError(t, err)
	require.Equal(t, 5*time.Second, config.ProgressNotifyInterval)
	require.True(t, config.PeerTLS.ClientCertAuth)
	require.Len(t, notices, 3)
}

func TestUntidyValuesEqualCleanOnes(t *testing.T) {
	expected, err := Parse("--memory-budget=2147483648", "--initial-cluster=a=http://a:1,b=http://b:1", "--listen-client-urls=http://a:2,http://b:2")
	require.NoError(t, err)
	for _, size := range []string{"2GiB", "2gib", "2Gi", " 2 GiB", "2048MiB"} {
		actual, err := Parse("--memory-budget="+size, "--initial-cluster= b = http://b:1/, a=http://a:1,\r", "--listen-client-urls=http://b:2/, http://a:2,")
		require.NoError(t, err)
		require.Equal(t, expected, actual, "size %q", size)
	}
}

func TestInvalidSettingsNameTheirCause(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--memory-budget=1,5GiB":                   "ambiguous",
		"--memory-budget=2048":                     "the minimum is 128 MiB",
		"--listen-client-urls=localhost:2379":      "must start with http",
		"--initial-cluster=http://a:1":             "NAME=PEER_URL",
		"--wal-dir=/wal":                           "stays in --data-dir",
		"--auth-token=jwt":                         "--auth-token: sign-method",
		"--peer-auto-tls --peer-trusted-ca-file=c": "--peer-cert-file",
		"--election-timeout=100":                   "at least 5 times",
		"--initial-cluster-state=old":              "must be one of",
		"--client-cert-auth":                       "needs --trusted-ca-file",
		"--trusted-ca-file=ca":                     "would serve without the certificate",
		"--listen-peer-urls=https://127.0.0.1:1":   "needs --peer-cert-file",
		"--peer-cert-allowed-cn=a":                 "need --peer-trusted-ca-file",
		"--cipher-suites=NONE":                     "--cipher-suites",
		"--no-such-flag":                           "unknown flag",
	} {
		_, _, err := resolveConfig(t, arguments)
		require.ErrorContains(t, err, expected, arguments)
	}
}

func TestNegativeQuotaMeansNoQuota(t *testing.T) {
	config, err := Parse("--quota-backend-bytes", "-1")
	require.NoError(t, err)
	require.Zero(t, config.QuotaBytes)
}

func TestDefaultDirectoryIsNotCreatedNextToEtcdData(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("default.etcd/member", 0o700))
	_, err := Parse()
	require.ErrorContains(t, err, "levee snapshot restore")
	_, err = Parse("--data-dir=default.levee")
	require.NoError(t, err)
	require.NoError(t, os.Mkdir("default.levee", 0o700))
	_, err = Parse()
	require.NoError(t, err)
}

func TestFileKeepsClientAndPeerRestrictionsApart(t *testing.T) {
	config, _, err := resolveConfig(t, "--config-file="+writeFile(t, `listen-client-urls: https://127.0.0.1:2379
client-transport-security: {cert-file: c, key-file: k, trusted-ca-file: ca, allowed-cn: [a], skip-client-san-verification: true}`))
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, config.ClientTLS.AllowedCNs)
	require.False(t, config.PeerTLS.SkipClientSANVerify)
}

func TestManualNamesEveryFlag(t *testing.T) {
	manual, err := os.ReadFile("../../../../docs/configuration.md")
	require.NoError(t, err)
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	Bind(flags)
	flags.VisitAll(func(flag *pflag.Flag) {
		assert.True(t, strings.Contains(string(manual), "`--"+flag.Name+"`"), "docs/configuration.md lacks --%s", flag.Name)
	})
}

func TestEnvironmentFollowsEtcdRules(t *testing.T) {
	config, notices, err := resolveConfig(t, "", "ETCD_NAME=a\r", "ETCD_DATA_DIR=", "ETCD_SERVICE_HOST=192.0.2.1", "ETCD_MEMORY_BUDGET=1GB", "NAME=b")
	require.NoError(t, err)
	require.Equal(t, "a.levee", config.DataDirectory)
	require.EqualValues(t, 1e9, config.MemoryBudgetBytes)
	require.Equal(t, []string{"variable ETCD_SERVICE_HOST is not a setting and is ignored"}, notices)
	_, _, err = resolveConfig(t, "--name=a", "ETCD_NAME=b")
	require.ErrorContains(t, err, "both --name and ETCD_NAME")
}

func TestFileReplacesEtcdFlagsButNotLeveeFlags(t *testing.T) {
	content := `name: from-file
wal-dir:
quota-backend-bytes: 8589934592
watch-progress-notify-interval: 5000000000
grpc-keepalive-min-time: 1s
listen-peer-urls: https://127.0.0.1:2380
log-outputs: [stdout]
peer-transport-security:
  cert-file: c
  key-file: k
  trusted-ca-file: ca
  allowed-cn: [a, b]
  auto-tls: false
`
	for _, variant := range []string{content, "\ufeff" + strings.ReplaceAll(content, "\n", "\r\n")} {
		config, notices, err := resolveConfig(t, "--name=from-flag --memory-budget=1234567891 --trust-disk --force-new-cluster --config-file="+writeFile(t, variant))
		require.NoError(t, err)
		require.Equal(t, "from-file", config.Name)
		require.EqualValues(t, 1234567891, config.MemoryBudgetBytes)
		require.True(t, config.TrustDisk)
		require.True(t, config.ForceNewCluster)
		require.EqualValues(t, 8<<30, config.QuotaBytes)
		require.Equal(t, 5*time.Second, config.ProgressNotifyInterval)
		require.Equal(t, time.Second, config.KeepaliveMinTime)
		require.Equal(t, []string{"a", "b"}, config.PeerTLS.AllowedCNs)
		require.Equal(t, StringList{"stdout"}, config.LogOutputs)
		require.Len(t, notices, 1)
	}
	_, _, err := resolveConfig(t, "--config-file="+writeFile(t, "data_dir: x\n"))
	require.ErrorContains(t, err, `unknown key "data_dir"`)
	_, _, err = resolveConfig(t, "--config-file="+writeFile(t, ""))
	require.ErrorContains(t, err, "no settings")
}
