// Package kubeobjects generates Kubernetes objects from a seed, with the keys and
// the protobuf encoding that kube-apiserver stores. It performs no I/O.
package kubeobjects

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

const (
	storageMagic            = "k8s\x00"
	secretMagic             = "k8s:enc:aescbc:v1:key1:"
	podKind                 = "Pod"
	configMapKind           = "ConfigMap"
	deploymentsPerNamespace = 8
	podsPerNode             = 30
)

// Options sets the number of objects. DeploymentCount must not exceed PodCount.
type Options struct {
	Seed uint64
	// Every Deployment has one Pod. The other Pods are divided by Zipf's law.
	PodCount, DeploymentCount int
	// ExtraContainerCount application containers are added to every Pod.
	ExtraContainerCount int
	ConfigMapCount      int
	// Secrets are encrypted at rest, so their values are incompressible.
	SecretCount int
}

// Object is one stored key and value.
type Object struct {
	Key   string
	Value []byte
}

// GenerateObjects returns the objects in key order. Equal options give equal bytes.
func GenerateObjects(options Options) []Object {
	g := newGenerator(rand.New(rand.NewPCG(options.Seed, 0)))
	for range options.DeploymentCount/deploymentsPerNamespace + 1 {
		g.namespaces = append(g.namespaces, g.drawWords(2, "-"))
	}
	for range options.PodCount/podsPerNode + 1 {
		g.nodeAddresses = append(g.nodeAddresses, g.drawAddress())
	}
	g.sidecar = g.newContainer("mesh-proxy", 24, nil)

	var objects []Object
	for _, replicaCount := range divideByZipf(options.PodCount, options.DeploymentCount) {
		template := g.newPodTemplate(options.ExtraContainerCount)
		for range replicaCount {
			pod := g.newPod(template)
			objects = append(objects, Object{"/registry/pods/" + pod.Namespace + "/" + pod.Name, encodeObject(podKind, pod)})
		}
	}
	for range options.ConfigMapCount {
		configMap := g.newConfigMap()
		objects = append(objects, Object{"/registry/configmaps/" + configMap.Namespace + "/" + configMap.Name, encodeObject(configMapKind, configMap)})
	}
	for range options.SecretCount {
		key := "/registry/secrets/" + drawElement(g, g.namespaces) + "/" + g.drawUniqueName(g.drawWords(2, "-")+"-")
		objects = append(objects, Object{key, g.newSecret(600 + g.drawLogNormal(1800, 1.1, 500_000))})
	}
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	return objects
}

// divideByZipf returns partCount positive sizes whose sum is total.
func divideByZipf(total, partCount int) []int {
	var weightSum float64
	for rank := 1; rank <= partCount; rank++ {
		weightSum += 1 / float64(rank)
	}
	sizes, remainingCount := make([]int, partCount), total
	for index := range sizes {
		sizes[index] = 1 + int(float64(total-partCount)/float64(index+1)/weightSum)
		remainingCount -= sizes[index]
	}
	for index := range min(remainingCount, partCount) {
		sizes[index]++
	}
	return sizes
}

// encodeObject returns the stored form of an object of the core API group.
func encodeObject(kind string, object interface{ Marshal() ([]byte, error) }) []byte {
	raw, objectErr := object.Marshal()
	envelope, envelopeErr := (&runtime.Unknown{TypeMeta: runtime.TypeMeta{APIVersion: "v1", Kind: kind}, Raw: raw}).Marshal()
	if err := errors.Join(objectErr, envelopeErr); err != nil {
		panic(fmt.Sprintf("marshal a %s: %v", kind, err))
	}
	return append([]byte(storageMagic), envelope...)
}

func (g *generator) newSecret(ciphertextSizeBytes int) []byte {
	return append([]byte(secretMagic), g.drawBytes(ciphertextSizeBytes)...)
}

func (g *generator) newConfigMap() *corev1.ConfigMap {
	name := g.drawWords(2, "-")
	configMap := &corev1.ConfigMap{
		ObjectMeta: metav1.ObjectMeta{Labels: g.drawLabels(name)},
		Data:       map[string]string{},
	}
	for range 1 + g.IntN(3) {
		var content strings.Builder
		for sizeBytes := g.drawLogNormal(700, 1.3, 300_000); content.Len() < sizeBytes; {
			fmt.Fprintf(&content, "%s%s: %s\n", strings.Repeat("  ", g.IntN(3)), g.drawWords(1+g.IntN(2), "_"), g.drawSetting())
		}
		configMap.Data[g.drawWords(1, "")+".yaml"] = content.String()
	}
	creationTime := g.drawTime()
	configMap.ManagedFields = []metav1.ManagedFieldsEntry{newManagedFields("helm", "", creationTime, encodeFieldSet(configMap))}
	configMap.Name, configMap.Namespace = g.drawUniqueName(name+"-"), drawElement(g, g.namespaces)
	configMap.UID, configMap.CreationTimestamp = g.drawUID(), creationTime
	return configMap
}
