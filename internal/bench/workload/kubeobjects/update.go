package kubeobjects

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

// UpdateObject returns the stored form of an object after a typical update: a
// Pod's container restarts, one setting of a ConfigMap changes, and a Secret is
// encrypted again. value must come from GenerateObjects or UpdateObject.
func UpdateObject(random *rand.Rand, value []byte) []byte {
	// This generator has no vocabulary, so an update must draw no words.
	g := &generator{Rand: random}
	if ciphertext, isSecret := bytes.CutPrefix(value, []byte(secretMagic)); isSecret {
		return g.newSecret(len(ciphertext))
	}
	var envelope runtime.Unknown
	mustUnmarshal(value[len(storageMagic):], &envelope)
	if envelope.Kind == podKind {
		var pod corev1.Pod
		mustUnmarshal(envelope.Raw, &pod)
		g.restartContainer(&pod)
		return encodeObject(podKind, &pod)
	}
	var configMap corev1.ConfigMap
	mustUnmarshal(envelope.Raw, &configMap)
	g.changeSetting(&configMap)
	return encodeObject(configMapKind, &configMap)
}

func mustUnmarshal(encoded []byte, object interface{ Unmarshal([]byte) error }) {
	if err := object.Unmarshal(encoded); err != nil {
		panic(fmt.Sprintf("unmarshal a %T from %d bytes: %v", object, len(encoded), err))
	}
}

func (g *generator) restartContainer(pod *corev1.Pod) {
	restartTime := g.drawTime()
	status := &pod.Status.ContainerStatuses[0]
	status.LastTerminationState.Terminated = &corev1.ContainerStateTerminated{
		ExitCode: 137, Reason: "OOMKilled", StartedAt: status.State.Running.StartedAt, FinishedAt: restartTime, ContainerID: status.ContainerID,
	}
	status.RestartCount++
	status.ContainerID, status.State.Running.StartedAt = g.drawContainerID(), restartTime
	pod.ManagedFields[len(pod.ManagedFields)-1].Time = &restartTime
}

func (g *generator) changeSetting(configMap *corev1.ConfigMap) {
	fileName := drawElement(g, slices.Sorted(maps.Keys(configMap.Data)))
	lines := strings.Split(configMap.Data[fileName], "\n")
	lineIndex := g.IntN(len(lines))
	settingName, _, _ := strings.Cut(lines[lineIndex], ":")
	lines[lineIndex] = settingName + ": " + g.drawHex(4+g.IntN(12))
	configMap.Data[fileName] = strings.Join(lines, "\n")
	configMap.ManagedFields[0].Time = new(g.drawTime())
}
