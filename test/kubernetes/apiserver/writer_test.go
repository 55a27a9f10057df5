package apiserver

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"
	typedcorev1 "k8s.io/client-go/kubernetes/typed/core/v1"
)

const writeInterval = 10 * time.Millisecond

// watchedWriter increments a counter in a ConfigMap. One watch, which is never
// opened again, must deliver every value once and in order.
type watchedWriter struct {
	writtenValue, watchedValue atomic.Int64
	// running ends, with its cause, at the first error.
	running context.Context
}

func getCounter(configMap *corev1.ConfigMap) (int64, error) {
	return strconv.ParseInt(configMap.Data["counter"], 10, 64)
}

func startWatchedWriter(t *testing.T, configMaps typedcorev1.ConfigMapInterface) *watchedWriter {
	created, err := configMaps.Create(t.Context(),
		&corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: "counter"}, Data: map[string]string{"counter": "0"}}, metav1.CreateOptions{})
	require.NoError(t, err)
	group, ctx := errgroup.WithContext(t.Context())
	events, err := configMaps.Watch(ctx, metav1.ListOptions{ResourceVersion: created.ResourceVersion})
	require.NoError(t, err)
	w := &watchedWriter{running: ctx}
	group.Go(func() error { return w.checkEvents(events) })
	group.Go(func() error {
		return wait.PollUntilContextCancel(ctx, writeInterval, true, func(ctx context.Context) (bool, error) {
			// A write fails with status 500 if its member stops. It may have been applied.
			if err := w.incrementCounter(ctx, configMaps); !apierrors.IsInternalError(err) && !apierrors.IsConflict(err) {
				return false, err
			}
			return false, nil
		})
	})
	t.Cleanup(func() { _ = group.Wait() }) // waitForProgress reports errors.
	return w
}

func (w *watchedWriter) incrementCounter(ctx context.Context, configMaps typedcorev1.ConfigMapInterface) error {
	configMap, err := configMaps.Get(ctx, "counter", metav1.GetOptions{})
	if err != nil {
		return err
	}
	value, err := getCounter(configMap)
	if err != nil {
		return err
	}
	if acknowledgedValue := w.writtenValue.Load(); value < acknowledgedValue {
		return fmt.Errorf("read value %d after value %d was acknowledged", value, acknowledgedValue)
	}
	configMap.Data["counter"] = strconv.FormatInt(value+1, 10)
	if _, err = configMaps.Update(ctx, configMap, metav1.UpdateOptions{}); err == nil {
		w.writtenValue.Store(value + 1)
	}
	return err
}

func (w *watchedWriter) checkEvents(events watch.Interface) error {
	defer events.Stop()
	for event := range events.ResultChan() {
		configMap, isConfigMap := event.Object.(*corev1.ConfigMap)
		if !isConfigMap || event.Type != watch.Modified {
			return fmt.Errorf("unexpected %s event: %v", event.Type, event.Object)
		}
		value, err := getCounter(configMap)
		if err != nil {
			return err
		}
		if expectedValue := w.watchedValue.Add(1); value != expectedValue {
			return fmt.Errorf("the watch delivered value %d, expected %d", value, expectedValue)
		}
	}
	return fmt.Errorf("the watch ended after value %d", w.watchedValue.Load())
}

// waitForProgress waits until the watch has delivered several writes that start after this call.
func (w *watchedWriter) waitForProgress(t *testing.T) {
	targetValue := w.writtenValue.Load() + 20
	require.Eventually(t, func() bool { return w.running.Err() != nil || w.watchedValue.Load() >= targetValue },
		waitTimeout, pollInterval, "the watch did not reach value %d", targetValue)
	require.NoError(t, context.Cause(w.running))
}
