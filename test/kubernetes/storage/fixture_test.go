package storage

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.uber.org/zap"
	"k8s.io/apimachinery/pkg/api/apitesting"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apiserver/pkg/apis/example"
	examplev1 "k8s.io/apiserver/pkg/apis/example/v1"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/utils/clock"

	"levee.example/levee/internal/tools/localcluster"
)

const (
	// valuePrefix and resourcePrefix are the values that the suite assumes.
	valuePrefix    = "test!"
	resourcePrefix = "/pods/"

	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

var podResource = schema.GroupResource{Resource: "pods"}

func newPod() runtime.Object     { return &example.Pod{} }
func newPodList() runtime.Object { return &example.PodList{} }

// fixture is a Kubernetes store on a cluster of its own.
type fixture struct {
	storage.Interface
	client *kubernetes.Client
	codec  *failingCodec
	// transformer delegates to prefixTransformer, until the suite replaces it.
	transformer       *replaceableTransformer
	prefixTransformer *suite.PrefixTransformer
	reads             *suite.KVRecorder
	lists             *suite.KubernetesRecorder
}

// newFixture starts three members. Its client spreads the calls over all of
// them, so most reads reach another member than the write before them.
func newFixture(t *testing.T, binaryPath string) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Command: []string{binaryPath, "serve"}, MemberCount: 3, DataDirectory: t.TempDir(),
		ExtraArguments: []string{
			"--watch-progress-notify-interval=1s", "--memory-budget=256MiB", "--log-segment-size=4MiB", "--witness-directory=" + t.TempDir(),
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, member := range cluster.GetMembers() {
			if err := member.GetExitError(); err != nil {
				t.Error(err)
			}
		}
		require.NoError(t, cluster.Close())
	})
	client, err := kubernetes.New(clientv3.Config{Endpoints: cluster.GetEndpoints(), Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })

	f := &fixture{
		client: client, codec: &failingCodec{Codec: newPodCodec(t)}, transformer: &replaceableTransformer{},
		prefixTransformer: suite.NewPrefixTransformer([]byte(valuePrefix), false),
		lists:             suite.NewKubernetesRecorder(client.Kubernetes),
	}
	f.transformer.replace(f.prefixTransformer)
	f.reads = suite.NewKVRecorder(client.KV, f.lists)
	client.KV, client.Kubernetes = f.reads, f.lists

	compactor := etcd3.NewCompactor(client.Client, 0, clock.RealClock{}, nil)
	t.Cleanup(compactor.Stop)
	leaseConfig := etcd3.NewDefaultLeaseManagerConfig()
	leaseConfig.ReuseDurationSeconds = 1
	versioner := storage.APIObjectVersioner{}
	store, err := etcd3.New(client, compactor, f.codec, newPod, newPodList, "", resourcePrefix, podResource,
		f.transformer, leaseConfig, etcd3.NewDefaultDecoder(f.codec, versioner), versioner)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	f.Interface = store
	return f
}

func newPodCodec(t *testing.T) runtime.Codec {
	scheme := runtime.NewScheme()
	metav1.AddToGroupVersion(scheme, metav1.SchemeGroupVersion)
	require.NoError(t, errors.Join(example.AddToScheme(scheme), examplev1.AddToScheme(scheme)))
	return apitesting.TestCodec(serializer.NewCodecFactory(scheme), examplev1.SchemeGroupVersion)
}

// UpdatePrefixTransformer implements suite.InterfaceWithPrefixTransformer.
func (f *fixture) UpdatePrefixTransformer(modify suite.PrefixTransformerModifier) (restore func()) {
	return f.transformer.replace(modify(suite.NewPrefixTransformer([]byte(valuePrefix), false)))
}

// UpdateTransformer implements suite.InterfaceWithTransformerOverride.
func (f *fixture) UpdateTransformer(modify suite.TransformerModifier) (restore func()) {
	return f.transformer.replace(modify(f.prefixTransformer))
}

// setTransformerFailing makes every stored value unreadable, or readable again.
func (f *fixture) setTransformerFailing(isFailing bool) {
	if isFailing {
		f.transformer.replace(newMismatchedTransformer())
	} else {
		f.transformer.replace(f.prefixTransformer)
	}
}

func newMismatchedTransformer() value.Transformer {
	return suite.NewPrefixTransformer([]byte("another prefix"), false)
}

// getCorruptObjectError returns an error of etcd3's unexported type for unreadable values.
func getCorruptObjectError(t *testing.T) error {
	transformer := etcd3.WithCorruptObjErrorHandlingTransformer(newMismatchedTransformer())
	_, _, err := transformer.TransformFromStorage(t.Context(), []byte(valuePrefix), value.DefaultContext("key"))
	require.Error(t, err)
	return err
}

// increaseRevision implements suite.IncreaseRVFunc with a write outside resourcePrefix.
func (f *fixture) increaseRevision(ctx context.Context, t *testing.T) int64 {
	response, err := f.client.Put(ctx, "/unrelated", "value")
	require.NoError(t, err)
	return response.Header.Revision
}

// compactHistory implements suite.Compaction with kube-apiserver's own protocol.
func (f *fixture) compactHistory(ctx context.Context, t *testing.T, resourceVersion string) {
	revision, err := strconv.ParseInt(resourceVersion, 10, 64)
	require.NoError(t, err)
	// An attempt with a stale version of the compaction key returns the current one.
	for keyVersion, compactedRevision := int64(0), int64(0); compactedRevision != revision; {
		keyVersion, _, compactedRevision, err = etcd3.Compact(ctx, f.client.Client, keyVersion, revision)
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return f.CompactRevision() == revision }, waitTimeout, pollInterval,
		"the store did not observe the compaction at revision %d", revision)
}

// checkStoredObject implements suite.KeyValidation.
func (f *fixture) checkStoredObject(ctx context.Context, t *testing.T, key string) {
	response, err := f.client.KV.Get(ctx, key)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	encoded, _, err := f.prefixTransformer.TransformFromStorage(ctx, response.Kvs[0].Value, value.DefaultContext(key))
	require.NoError(t, err)
	var pod example.Pod
	require.NoError(t, runtime.DecodeInto(f.codec, encoded, &pod))
	require.Empty(t, pod.ResourceVersion)
}

// checkCallCounts implements suite.CallsValidation. A wrong `count` or `more`
// in a response shows as an extra request or an extra decoded object.
func (f *fixture) checkCallCounts(t *testing.T, pageSize, objectCount uint64) {
	require.Equal(t, objectCount, f.prefixTransformer.GetReadsAndReset(), "decoded objects")
	expectedRequestCount := uint64(1)
	// The store doubles the limit until it has filled the page.
	for readCount, limit := uint64(1), pageSize; pageSize > 0 && readCount < objectCount; readCount += limit {
		limit *= 2
		expectedRequestCount++
	}
	require.Equal(t, expectedRequestCount, f.reads.GetReadsAndReset()+f.reads.GetStreamReadsAndReset(), "requests")
}

// replaceableTransformer delegates, because a store's transformer is fixed at its creation.
type replaceableTransformer struct {
	delegate atomic.Pointer[value.Transformer]
}

func (r *replaceableTransformer) replace(delegate value.Transformer) (restore func()) {
	previous := r.delegate.Swap(&delegate)
	return func() { r.delegate.Store(previous) }
}

func (r *replaceableTransformer) TransformFromStorage(ctx context.Context, data []byte, dataContext value.Context) ([]byte, bool, error) {
	return (*r.delegate.Load()).TransformFromStorage(ctx, data, dataContext)
}

func (r *replaceableTransformer) TransformToStorage(ctx context.Context, data []byte, dataContext value.Context) ([]byte, error) {
	return (*r.delegate.Load()).TransformToStorage(ctx, data, dataContext)
}

// failingCodec cannot decode while isFailing is set.
type failingCodec struct {
	runtime.Codec
	isFailing atomic.Bool
}

func (c *failingCodec) Decode(data []byte, defaults *schema.GroupVersionKind, into runtime.Object) (runtime.Object, *schema.GroupVersionKind, error) {
	if c.isFailing.Load() {
		return nil, nil, errors.New("injected decoding error")
	}
	return c.Codec.Decode(data, defaults, into)
}
