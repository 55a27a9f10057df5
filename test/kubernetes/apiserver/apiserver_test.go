package apiserver

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/version"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/tools/localcluster"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond

	// compactionInterval exceeds two of kubeadm's progress intervals. With less
	// history, an idle watch could not resume on another member, on etcd either.
	compactionInterval = 15 * time.Second
	eventTTL           = 3 * time.Second

	// A page spans several RangeStream chunks, and the last page is not full.
	objectCount     = 2500
	objectSizeBytes = 3000
	pageSize        = 700

	listNamespace, writeNamespace = "listed", "written"
)

// controlPlane is one kube-apiserver and its storage.
type controlPlane struct {
	cluster        *storageCluster
	client         *kubernetes.Clientset
	usesWatchCache bool
}

func TestAPIServer(t *testing.T) {
	binaryPath := membertest.BuildBinary(t)
	for _, usesWatchCache := range []bool{true, false} {
		t.Run(fmt.Sprintf("WatchCache=%t", usesWatchCache), func(t *testing.T) {
			t.Parallel()
			p := &controlPlane{cluster: startStorageCluster(t, binaryPath), usesWatchCache: usesWatchCache}
			p.client = startAPIServer(t, p.cluster, fmt.Sprintf("--watch-cache=%t", usesWatchCache),
				"--etcd-compaction-interval="+compactionInterval.String(), "--event-ttl="+eventTTL.String())
			for _, name := range []string{listNamespace, writeNamespace} {
				_, err := p.client.CoreV1().Namespaces().Create(t.Context(), &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: name}}, metav1.CreateOptions{})
				require.NoError(t, err)
			}
			writer := startWatchedWriter(t, p.client.CoreV1().ConfigMaps(writeNamespace))

			p.createObjects(t)
			listedVersion := p.checkLists(t)
			p.checkWatchList(t)
			p.checkEventExpiry(t)
			p.waitForCompaction(t, listedVersion)
			p.checkStorageCalls(t)
			writer.waitForProgress(t)

			for _, member := range p.cluster.GetMembers() {
				require.NoError(t, member.Stop(t.Context()))
				p.restartMember(t, member, writer)
			}
			leader := p.cluster.findLeader(t)
			require.NoError(t, leader.Kill())
			p.restartMember(t, leader, writer)

			p.checkEventExpiry(t)
			writer.waitForProgress(t)
			p.checkCacheMetrics(t)
		})
	}
}

func getObjectName(index int) string { return fmt.Sprintf("object-%05d", index) }

func getObjectData(index int) map[string]string {
	name := getObjectName(index)
	return map[string]string{"payload": strings.Repeat(name, objectSizeBytes/len(name))}
}

func (p *controlPlane) createObjects(t *testing.T) {
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(16)
	for index := range objectCount {
		group.Go(func() error {
			configMap := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: getObjectName(index)}, Data: getObjectData(index)}
			_, err := p.client.CoreV1().ConfigMaps(listNamespace).Create(ctx, configMap, metav1.CreateOptions{})
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func requireAllObjects(t *testing.T, items []corev1.ConfigMap) {
	require.Equal(t, objectCount, len(items), "object count")
	for index, item := range items {
		require.Equal(t, getObjectName(index), item.Name)
		require.Equal(t, getObjectData(index), item.Data)
	}
}

// checkLists reads the objects at once and in pages, and returns the pages' resource version.
func (p *controlPlane) checkLists(t *testing.T) (resourceVersion string) {
	configMaps := p.client.CoreV1().ConfigMaps(listNamespace)
	list, err := configMaps.List(t.Context(), metav1.ListOptions{})
	require.NoError(t, err)
	requireAllObjects(t, list.Items)

	// Nothing writes secrets, so their cache reaches the current revision only through a progress request.
	_, err = p.client.CoreV1().Secrets(listNamespace).List(t.Context(), metav1.ListOptions{})
	require.NoError(t, err)

	page, err := configMaps.List(t.Context(), metav1.ListOptions{Limit: pageSize})
	require.NoError(t, err)
	items, resourceVersion := page.Items, page.ResourceVersion
	// This object sorts into the last page, which must not show it.
	late, err := configMaps.Create(t.Context(), &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: getObjectName(objectCount)}}, metav1.CreateOptions{})
	require.NoError(t, err)
	for page.Continue != "" {
		require.Len(t, page.Items, pageSize)
		require.Equal(t, new(int64(objectCount-len(items))), page.RemainingItemCount)
		page, err = configMaps.List(t.Context(), metav1.ListOptions{Limit: pageSize, Continue: page.Continue})
		require.NoError(t, err)
		require.Equal(t, resourceVersion, page.ResourceVersion)
		items = append(items, page.Items...)
	}
	requireAllObjects(t, items)
	require.NoError(t, configMaps.Delete(t.Context(), late.Name, metav1.DeleteOptions{}))
	return resourceVersion
}

func receiveEvent(t *testing.T, events watch.Interface) watch.Event {
	select {
	case event, isOpen := <-events.ResultChan():
		require.True(t, isOpen, "the watch ended")
		return event
	case <-time.After(waitTimeout):
		require.FailNow(t, "no watch event", "timeout: %s", waitTimeout)
		return watch.Event{}
	}
}

// checkWatchList reads the objects as the initial events of a watch.
func (p *controlPlane) checkWatchList(t *testing.T) {
	events, err := p.client.CoreV1().ConfigMaps(listNamespace).Watch(t.Context(), metav1.ListOptions{
		SendInitialEvents: new(true), ResourceVersionMatch: metav1.ResourceVersionMatchNotOlderThan, AllowWatchBookmarks: true,
	})
	require.NoError(t, err)
	defer events.Stop()
	var items []corev1.ConfigMap
	for event := receiveEvent(t, events); event.Type != watch.Bookmark; event = receiveEvent(t, events) {
		require.Equal(t, watch.Added, event.Type, "%v", event.Object)
		items = append(items, *event.Object.(*corev1.ConfigMap))
	}
	requireAllObjects(t, items)
}

// checkEventExpiry creates Event objects, which share leases, and watches their deletion.
func (p *controlPlane) checkEventExpiry(t *testing.T) {
	const eventCount = 50
	client := p.client.CoreV1().Events(writeNamespace)
	list, err := client.List(t.Context(), metav1.ListOptions{})
	require.NoError(t, err)
	changes, err := client.Watch(t.Context(), metav1.ListOptions{ResourceVersion: list.ResourceVersion})
	require.NoError(t, err)
	defer changes.Stop()
	startTime := time.Now()
	for index := range eventCount {
		_, err := client.Create(t.Context(), &corev1.Event{
			ObjectMeta: metav1.ObjectMeta{Name: getObjectName(index)}, InvolvedObject: corev1.ObjectReference{Namespace: writeNamespace}, Message: "message",
		}, metav1.CreateOptions{})
		require.NoError(t, err)
	}
	countsByType := map[watch.EventType]int{}
	for range 2 * eventCount {
		change := receiveEvent(t, changes)
		require.IsType(t, &corev1.Event{}, change.Object, "%v", change.Object)
		// The object of a deletion comes from prev_kv.
		require.Equal(t, "message", change.Object.(*corev1.Event).Message)
		if countsByType[change.Type]++; change.Type == watch.Deleted {
			require.GreaterOrEqual(t, time.Since(startTime), eventTTL)
		}
	}
	require.Equal(t, map[watch.EventType]int{watch.Added: eventCount, watch.Deleted: eventCount}, countsByType)
	list, err = client.List(t.Context(), metav1.ListOptions{})
	require.NoError(t, err)
	require.Empty(t, list.Items)
}

// waitForCompaction waits until kube-apiserver's compactor has removed resourceVersion.
func (p *controlPlane) waitForCompaction(t *testing.T, resourceVersion string) {
	ctx := t.Context()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		// Events are never cached, so this list reaches the storage.
		_, err := p.client.CoreV1().Events(writeNamespace).List(ctx,
			metav1.ListOptions{ResourceVersion: resourceVersion, ResourceVersionMatch: metav1.ResourceVersionMatchExact})
		assert.True(t, apierrors.IsResourceExpired(err), "expected status 410 for resource version %s, got %v", resourceVersion, err)
	}, waitTimeout, pollInterval)
}

// restartMember checks the service while member is down, and again after its start.
func (p *controlPlane) restartMember(t *testing.T, member *localcluster.Member, writer *watchedWriter) {
	writer.waitForProgress(t)
	p.checkLists(t)
	require.NoError(t, member.Start())
	p.cluster.waitUntilReady(t, member)
	writer.waitForProgress(t)
	p.checkLists(t)
}

// checkStorageCalls checks the members' counters, which a restart resets.
func (p *controlPlane) checkStorageCalls(t *testing.T) {
	info, err := p.client.ServerVersion()
	require.NoError(t, err)
	streamCount := p.cluster.countCalls(t, map[string]string{"grpc_method": "RangeStream", "grpc_code": "OK"})
	t.Logf("kube-apiserver %s finished %.0f RangeStream calls", info.GitVersion, streamCount)
	require.Equal(t, version.MustParse(info.GitVersion).AtLeast(version.MajorMinor(1, 37)), streamCount > 0, "use of RangeStream")
	for _, code := range []string{"Unimplemented", "ResourceExhausted", "Internal", "Unknown"} {
		require.Zero(t, p.cluster.countCalls(t, map[string]string{"grpc_code": code}), "calls that ended with %s", code)
	}
}

// checkCacheMetrics requires that no cache was filled twice, and that no consistent list fell back to the storage.
func (p *controlPlane) checkCacheMetrics(t *testing.T) {
	page, err := p.client.RESTClient().Get().AbsPath("/metrics").DoRaw(t.Context())
	require.NoError(t, err)
	metrics := parseMetrics(t, page)
	const readsName = "apiserver_watch_cache_consistent_read_total"
	caches := metrics["apiserver_watch_cache_initializations_total"].GetMetric()
	readCount := metrics.sumCounters(readsName, nil)
	t.Logf("%d watch caches served %.0f consistent lists", len(caches), readCount)
	require.Equal(t, p.usesWatchCache, len(caches) > 0, "presence of watch caches")
	require.Equal(t, p.usesWatchCache, readCount > 0, "presence of consistent lists from the cache")
	for _, cache := range caches {
		expectedCount := 1
		// kube-apiserver creates two stores for this resource, which share a counter.
		if hasLabels(cache, map[string]string{"resource": "serviceaccounts"}) {
			expectedCount = 2
		}
		assert.EqualValues(t, expectedCount, cache.GetCounter().GetValue(), "initializations of %v", cache.GetLabel())
	}
	assert.Equal(t, readCount, metrics.sumCounters(readsName, map[string]string{"fallback": "false", "success": "true"}), "%v", metrics[readsName])
}
