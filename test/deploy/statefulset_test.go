package deploy

import (
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"sigs.k8s.io/yaml"

	"levee.example/levee/internal/server/member/config"
)

type podSpec struct {
	Containers []struct {
		Args         []string
		VolumeMounts []struct{ Name, MountPath string }
	}
	Volumes []struct {
		Name     string
		HostPath struct{ Path string }
	}
}

func TestStatefulSetHasValidSettingsAndAWitnessOnTheHost(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes/statefulset.yaml")
	require.NoError(t, err)
	expanded := strings.NewReplacer("$(NAME)", "levee-4", "$(NAMESPACE)", "default", "$(DOMAIN)", "levee.default.svc").Replace(string(manifest))
	var statefulSet struct {
		Spec struct {
			Replicas int
			Template struct{ Spec podSpec }
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(expanded[strings.LastIndex(expanded, "\n---\n"):]), &statefulSet))
	pod := statefulSet.Spec.Template.Spec
	settings, err := config.Parse(pod.Containers[0].Args...)
	require.NoError(t, err)
	require.Len(t, settings.InitialCluster, statefulSet.Spec.Replicas)
	require.Equal(t, settings.AdvertisePeerURLs.GetStrings(), settings.InitialCluster[settings.Name])

	hostPathsByMountPath := map[string]string{}
	for _, mount := range pod.Containers[0].VolumeMounts {
		for _, volume := range pod.Volumes {
			if volume.Name == mount.Name {
				hostPathsByMountPath[mount.MountPath] = volume.HostPath.Path
			}
		}
	}
	require.Equal(t, "/run/levee", hostPathsByMountPath[path.Dir(settings.WitnessDirectory)])
	require.Equal(t, "/var/lib/levee-state", hostPathsByMountPath[path.Dir(settings.StateDirectory)])
}
