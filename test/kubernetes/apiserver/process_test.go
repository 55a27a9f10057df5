package apiserver

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"levee.example/levee/internal/server/member/membertest"
)

// logTailSizeBytes is how much of kube-apiserver's log a failed test prints.
const logTailSizeBytes = 8 << 10

// startAPIServer starts kube-apiserver on cluster, and returns an administrator's client once it is ready.
func startAPIServer(t *testing.T, cluster *storageCluster, extraArguments ...string) *kubernetes.Clientset {
	binaryPath := os.Getenv("KUBE_APISERVER")
	require.NotEmpty(t, binaryPath, "set KUBE_APISERVER to the path of kube-apiserver, or run `make kube-apiserver-test`")
	directory, token := t.TempDir(), rand.Text()
	tokenPath, logPath := filepath.Join(directory, "tokens.csv"), filepath.Join(directory, "kube-apiserver.log")
	require.NoError(t, os.WriteFile(tokenPath, []byte(token+",admin,admin,system:masters\n"), 0o600))
	serving, port := membertest.NewAuthority(t).Issue("kube-apiserver"), reservePorts(t).ClientPort

	command := exec.CommandContext(t.Context(), binaryPath, append([]string{
		"--etcd-servers=" + strings.Join(cluster.GetEndpoints(), ","), "--etcd-cafile=" + cluster.clientFiles.TrustedCAFile,
		"--etcd-certfile=" + cluster.clientFiles.CertFile, "--etcd-keyfile=" + cluster.clientFiles.KeyFile,
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", fmt.Sprintf("--secure-port=%d", port), "--endpoint-reconciler-type=none",
		"--tls-cert-file=" + serving.CertFile, "--tls-private-key-file=" + serving.KeyFile,
		"--token-auth-file=" + tokenPath, "--authorization-mode=Node,RBAC", "--service-cluster-ip-range=10.96.0.0/16",
		"--service-account-issuer=https://kubernetes.default.svc",
		"--service-account-key-file=" + serving.CertFile, "--service-account-signing-key-file=" + serving.KeyFile,
	}, extraArguments...)...)
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The end of t.Context() has killed the process.
		require.NoError(t, logFile.Close())
		if log, err := os.ReadFile(logPath); t.Failed() && assert.NoError(t, err) {
			t.Logf("the log of kube-apiserver ends with:\n%s", log[max(0, len(log)-logTailSizeBytes):])
		}
	})

	client, err := kubernetes.NewForConfig(&rest.Config{
		Host: fmt.Sprintf("https://127.0.0.1:%d", port), BearerToken: token, QPS: -1,
		TLSClientConfig: rest.TLSClientConfig{CAFile: serving.TrustedCAFile},
	})
	require.NoError(t, err)
	ctx := t.Context()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		body, err := client.RESTClient().Get().AbsPath("/readyz").DoRaw(ctx)
		assert.NoError(t, err, "%s", body)
	}, waitTimeout, pollInterval)
	return client
}
