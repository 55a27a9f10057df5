package deploy

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A limit on a parent cgroup does not count, because a container cannot see it.
func TestEveryDeploymentHasAMemoryLimitOfItsOwn(t *testing.T) {
	for _, name := range []string{"levee.service", "levee-backup.service"} {
		unit, err := os.ReadFile("../../deploy/systemd/" + name)
		require.NoError(t, err)
		require.Regexp(t, `(?m)^MemoryMax=\d`, string(unit), name)
	}
	for _, name := range []string{"kubeadm/patches/etcd+strategic.yaml", "kubernetes/statefulset.yaml", "kubernetes/backup.yaml"} {
		manifest, err := os.ReadFile("../../deploy/" + name)
		require.NoError(t, err)
		require.Regexp(t, `limits:\s+\{?memory: \d`, string(manifest), name)
	}
}
