package kubeobjects

import (
	"math/rand/v2"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectsAreDeterministicOrderedAndUpdatable(t *testing.T) {
	options := Options{Seed: 1, PodCount: 200, DeploymentCount: 20, ConfigMapCount: 100, SecretCount: 10}
	objects := GenerateObjects(options)
	require.Len(t, objects, 310)
	require.Equal(t, objects, GenerateObjects(options))
	for index, object := range objects {
		if index > 0 {
			require.Less(t, objects[index-1].Key, object.Key)
		}
		updated := UpdateObject(rand.New(rand.NewPCG(1, uint64(index))), object.Value)
		require.NotEqual(t, object.Value, updated, object.Key)
		require.InDelta(t, len(object.Value), len(updated), 200, object.Key)
	}
}

func TestServerBinaryHasNoKubernetesPackage(t *testing.T) {
	packages, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "levee.example/levee/cmd/levee").Output()
	require.NoError(t, err)
	require.NotRegexp(t, `(?m)^k8s\.io/`, string(packages))
}
