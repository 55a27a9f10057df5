//go:build patroni

package patroni

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/bench/verify/testbed"
	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	rootCredentials = "root:password"
	// tokenLifetimeFlag is shorter than a test, and longer than a cycle of Patroni.
	tokenLifetimeFlag = "--auth-token-ttl=20"
	probeTimeout      = 3 * time.Second
	maxFillerPutCount = 300
)

// cluster has three members.
type cluster struct {
	*testbed.Testbed
	t       *testing.T
	hasAuth bool
}

func startCluster(t *testing.T, hasAuth bool, arguments ...string) *cluster {
	started, err := testbed.Start(t.Context(), testbed.Options{
		Command: []string{membertest.BuildBinary(t), "serve"}, MemberCount: 3, Directory: t.TempDir(), MemoryBudgetBytes: 256 << 20, Arguments: append(arguments, tokenLifetimeFlag),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Close()) })
	c := &cluster{Testbed: started, t: t, hasAuth: hasAuth}
	if hasAuth {
		ctx, client := t.Context(), c.newRootClient(c.GetMembers()[0])
		requireSuccess := func(_ any, err error) { require.NoError(t, err) }
		for _, name := range []string{"root", "app"} {
			requireSuccess(client.RoleAdd(ctx, name))
			requireSuccess(client.UserAdd(ctx, name, "password"))
			requireSuccess(client.UserGrantRole(ctx, name, name))
		}
		requireSuccess(client.RoleGrantPermission(ctx, "app", "/", "0", clientv3.PermissionType(clientv3.PermReadWrite)))
		requireSuccess(client.AuthEnable(ctx))
	}
	return c
}

func runWithAndWithoutAuth(t *testing.T, run func(*testing.T, *cluster)) {
	t.Parallel()
	for _, hasAuth := range []bool{false, true} {
		t.Run(fmt.Sprint("auth=", hasAuth), func(t *testing.T) {
			t.Parallel()
			run(t, startCluster(t, hasAuth))
		})
	}
}

func runLevee(t *testing.T, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), membertest.BuildBinary(t), arguments...).CombinedOutput()
	require.NoError(t, err, string(output))
}

// getPatroniSettings continues the section etcd3.
func (c *cluster) getPatroniSettings() string {
	if c.hasAuth {
		return ", use_proxies: true, username: app, password: password"
	}
	return ""
}

// newRootClient also works while Auth is disabled.
func (c *cluster) newRootClient(m *localcluster.Member) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.ClientURL}, Username: "root", Password: "password", Logger: zap.NewNop()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

func isServing(t *testing.T, m *localcluster.Member) bool {
	response, err := (&http.Client{Timeout: probeTimeout}).Get(m.ClientURL + "/readyz")
	if err != nil {
		return false
	}
	require.NoError(t, response.Body.Close())
	return response.StatusCode == http.StatusOK
}

// writeUntilFailure writes through another member, and calls beforeWrite each time, until m no longer serves.
func (c *cluster) writeUntilFailure(m *localcluster.Member, beforeWrite func() error) {
	client, value := c.newRootClient(c.GetMembers()[(m.Index+1)%3]), make([]byte, 1<<20)
	for putCount := 0; isServing(c.t, m); putCount++ {
		require.Less(c.t, putCount, maxFillerPutCount, "member %d still serves", m.Index)
		require.NoError(c.t, beforeWrite())
		_, _ = rand.Read(value) // It never fails.
		ctx, cancel := context.WithTimeout(c.t.Context(), probeTimeout)
		_, _ = client.Put(ctx, "filler", string(value)) // It can fail while m is the leader.
		cancel()
	}
}

func (c *cluster) stallDisk(m *localcluster.Member) (endFault func() error) {
	endFault = func() error { return m.ThrottleDisk(0) }
	c.t.Cleanup(func() { require.NoError(c.t, endFault()) })
	c.writeUntilFailure(m, func() error { return m.ThrottleDisk(1 << 10) })
	return endFault
}

func (c *cluster) fillDisk(m *localcluster.Member) (endFault func() error) {
	disk, err := testbed.MountDisk(filepath.Join(c.t.TempDir(), "disk"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, errors.Join(c.KillMembers(m), disk.Close())) })
	require.NoError(c.t, errors.Join(c.StopMembers(c.t.Context(), m), disk.MoveDataIn(m), c.StartMembers(m)))
	c.waitUntilAllServe()
	c.writeUntilFailure(m, disk.FillSpace)
	return disk.FreeSpace
}

// waitUntilAllServe needs no credentials, unlike WaitUntilReady.
func (c *cluster) waitUntilAllServe() {
	for _, m := range c.GetMembers() {
		require.Eventually(c.t, func() bool { return isServing(c.t, m) }, startTimeout, pollInterval, "member %d does not serve", m.Index)
	}
}
