package storage

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apiserver/pkg/apis/example"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/cacher"
	etcdfeature "k8s.io/apiserver/pkg/storage/feature"
	"k8s.io/client-go/tools/cache"
	"k8s.io/utils/clock"
)

// addWatchCache puts kube-apiserver's watch cache in front of the store. Only
// the cache sends progress requests, and only if Status reports a recent version.
func (f *fixture) addWatchCache(t *testing.T, getKey func(prefix string, object runtime.Object) (string, error)) {
	require.Eventually(t, func() bool { return etcdfeature.DefaultFeatureSupportChecker.Supports(storage.RequestWatchProgress) },
		waitTimeout, pollInterval, "Status.version does not enable progress requests")
	getNodeName := func(object runtime.Object) string { return object.(*example.Pod).Spec.NodeName }
	watchCache, err := cacher.NewCacherFromConfig(cacher.Config{
		Storage: f.Interface, Versioner: f.Versioner(), Codec: f.codec, Clock: clock.RealClock{},
		GroupResource: podResource, ResourcePrefix: resourcePrefix, NewFunc: newPod, NewListFunc: newPodList,
		EventsHistoryWindow: cacher.DefaultEventFreshDuration,
		KeyFunc:             func(object runtime.Object) (string, error) { return getKey(resourcePrefix, object) },
		GetAttrsFunc:        getPodAttributes,
		IndexerFuncs:        storage.IndexerFuncs{"spec.nodeName": getNodeName},
		Indexers: &cache.Indexers{
			storage.FieldIndex("spec.nodeName"):      func(object any) ([]string, error) { return []string{getNodeName(object.(runtime.Object))}, nil },
			storage.FieldIndex("metadata.namespace"): cache.MetaNamespaceIndexFunc,
		},
	})
	require.NoError(t, err)
	t.Cleanup(watchCache.Stop)
	require.NoError(t, watchCache.Wait(t.Context()))
	delegator := cacher.NewCacheDelegator(watchCache, f.Interface)
	t.Cleanup(delegator.Stop)
	f.Interface = delegator
}

func getPodAttributes(object runtime.Object) (labels.Set, fields.Set, error) {
	pod := object.(*example.Pod)
	return pod.Labels, fields.Set{
		"metadata.name": pod.Name, "metadata.namespace": pod.Namespace,
		"spec.nodeName": pod.Spec.NodeName, "spec.restartPolicy": string(pod.Spec.RestartPolicy), "status.phase": string(pod.Status.Phase),
	}, nil
}

// synchronousCreator returns from Create once a watch cache holds the object.
// The watch-list tests expect every created object at resource version 0.
type synchronousCreator struct{ storage.Interface }

func (s synchronousCreator) Create(ctx context.Context, key string, object, created runtime.Object, ttlSeconds uint64) error {
	if err := s.Interface.Create(ctx, key, object, created, ttlSeconds); err != nil {
		return err
	}
	return s.Get(ctx, key, storage.GetOptions{ResourceVersion: created.(*example.Pod).ResourceVersion}, newPod())
}
