package apiserver

import (
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"levee.example/levee/internal/server/member/membertest"
)

func TestAPIServerMovesFromEtcdWithoutARestart(t *testing.T) {
	binaryPath := membertest.BuildBinary(t)
	cluster, ports := startStorageCluster(t, binaryPath), reservePorts(t)
	files, etcdURL, leveeURLs := cluster.clientFiles, fmt.Sprint("https://127.0.0.1:", ports.ClientPort), strings.Join(cluster.GetEndpoints(), ",")
	startProgram := func(name string, arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Stdout, command.Stderr = t.Output(), t.Output()
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		return command
	}
	peerURL := fmt.Sprint("http://127.0.0.1:", ports.PeerPort)
	etcd := startProgram("etcd", "--data-dir", t.TempDir(), "--log-level=panic", "--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL,
		"--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL, "--cert-file", files.CertFile, "--key-file", files.KeyFile)
	migration := []string{
		"migrate", "--work-dir", t.TempDir(), "--source-endpoints", etcdURL, "--source-cacert", files.TrustedCAFile,
		"--endpoints", leveeURLs, "--cacert", files.TrustedCAFile, "--cert", files.CertFile, "--key", files.KeyFile,
	}
	follower := startProgram(binaryPath, migration...)
	for _, endpoint := range cluster.GetEndpoints() {
		require.Eventually(t, func() bool {
			status, err := cluster.client.Status(t.Context(), endpoint)
			return err == nil && strings.Contains(fmt.Sprint(status.Errors), "following")
		}, waitTimeout, pollInterval)
	}

	client := startAPIServer(t, cluster, "--etcd-servers="+etcdURL).CoreV1()
	for _, name := range []string{listNamespace, writeNamespace} {
		_, err := client.Namespaces().Create(t.Context(), &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: name}}, metav1.CreateOptions{})
		require.NoError(t, err)
	}
	var (
		creator   errgroup.Group
		isStopped atomic.Bool
	)
	// createdVersions maps the name of each acknowledged object to its resource version.
	createdVersions, failureCount := map[string]string{}, 0
	creator.Go(func() error {
		for index := 0; !isStopped.Load() && t.Context().Err() == nil; index++ {
			object := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: getObjectName(index)}, Data: getObjectData(index)}
			if created, err := client.ConfigMaps(listNamespace).Create(t.Context(), object, metav1.CreateOptions{}); err == nil {
				createdVersions[created.Name] = created.ResourceVersion
			} else {
				failureCount++
			}
		}
		return nil
	})
	writer := startWatchedWriter(t, client.ConfigMaps(writeNamespace))
	writer.waitForProgress(t)
	require.NoError(t, startProgram(binaryPath, append(migration, "cutover", "--stop-source-command", fmt.Sprint("kill -KILL ", etcd.Process.Pid))...).Wait())
	require.NoError(t, follower.Wait())
	writer.waitForProgress(t)
	isStopped.Store(true)
	require.NoError(t, creator.Wait())

	t.Logf("%d creations succeeded, and %d failed", len(createdVersions), failureCount)
	listed, err := client.ConfigMaps(listNamespace).List(t.Context(), metav1.ListOptions{})
	require.NoError(t, err)
	listedVersions := map[string]string{}
	for _, object := range listed.Items {
		listedVersions[object.Name] = object.ResourceVersion
	}
	require.NotEmpty(t, createdVersions)
	require.Subset(t, listedVersions, createdVersions)
}
