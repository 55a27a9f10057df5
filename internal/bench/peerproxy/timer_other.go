//go:build !linux

package peerproxy

import "time"

type preciseTimer struct{}

func newPreciseTimer() (preciseTimer, error) { return preciseTimer{}, nil }

func (preciseTimer) Close() error { return nil }

func (preciseTimer) sleepUntil(wakeTime time.Time) error {
	time.Sleep(time.Until(wakeTime))
	return nil
}
