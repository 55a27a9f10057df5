package wait

import (
	"context"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimersRunAtTheirLastDueTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timerCount = 1000
		var queue TimerQueue
		random, startTime := rand.New(rand.NewPCG(1, 2)), time.Now()
		expected, actual := make([]time.Duration, timerCount), make([]time.Duration, timerCount)
		drawDelay := func() time.Duration { return time.Duration(1+random.IntN(50)) * time.Second }
		for index := range timerCount {
			expected[index] = drawDelay()
			timer := queue.AfterFunc(expected[index], func() { actual[index] += time.Since(startTime) })
			switch random.IntN(3) {
			case 0:
				expected[index] = drawDelay()
				timer.Reset(expected[index])
			case 1:
				expected[index] = 0
				timer.Stop()
			}
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Equal(t, expected, actual)
	})
}

func TestCallbacksThatAreDueTogetherShareOneGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callbackCount = 1000
		var (
			timers    TimerQueue
			callbacks ContextCallbacks
		)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		initialCount, ran := runtime.NumGoroutine(), make(chan struct{})
		for range callbackCount {
			timers.AfterFunc(time.Second, func() { ran <- struct{}{} })
			callbacks.AfterFunc(ctx, func() { ran <- struct{}{} })
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.Less(t, runtime.NumGoroutine()-initialCount, 10)
		for range 2 * callbackCount {
			<-ran
		}
	})
}

func TestStoppedContextCallbackDoesNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			callbacks ContextCallbacks
			ranNames  []string
		)
		ctx, cancel := context.WithCancel(t.Context())
		addCallback := func(name string) (stop func() bool) {
			return callbacks.AfterFunc(ctx, func() { ranNames = append(ranNames, name) })
		}
		require.True(t, addCallback("only")())
		require.Empty(t, callbacks.groups)
		stopKept := addCallback("kept")
		require.True(t, addCallback("stopped")())
		cancel()
		synctest.Wait()
		require.False(t, stopKept())
		addCallback("late")
		synctest.Wait()
		require.Equal(t, []string{"kept", "late"}, ranNames)
		require.Empty(t, callbacks.groups)
	})
}
