package budget

import (
	"cmp"
	"time"
)

const (
	// A member maps no file but its executable, so its major page faults show that the kernel evicts code in use,
	// or swaps. It thrashes while those above toleratedFaultsPerSecond add up to more than thrashingFaultCount.
	toleratedFaultsPerSecond = 20
	thrashingFaultCount      = 500
	// maxFaultCount ends the thrashing 2 s after the last fault.
	maxFaultCount = thrashingFaultCount + 2*toleratedFaultsPerSecond

	// In each ceilingInterval the ceiling falls by ceilingDecreasePercent of itself, or rises by ceilingIncreasePercent of the budget.
	ceilingInterval                                = time.Second
	ceilingDecreasePercent, ceilingIncreasePercent = 5, 2
	// At most maxLivePercent of the ceiling is live memory. That leaves so little room for garbage that the monitor
	// withholds memory, which lowers the live memory, but enough that garbage collection does not run all the time.
	maxLivePercent = 70
	// ceilingIncreaseDelay is the time without thrashing after which the ceiling rises.
	ceilingIncreaseDelay = 10 * time.Second
)

// thrashingControl finds the memory that a process really has when no limit shows it: on a
// full host, under a hidden limit, or beside the page cache of other processes.
type thrashingControl struct {
	// excessFaultCount is the level of a leaky bucket.
	excessFaultCount float64
	// ceilingBytes limits the usable memory, unless it is zero.
	ceilingBytes int64
	// wasThrashing is the state at ceilingChangeTime.
	wasThrashing bool

	majorFaultCount, peakMappedFileBytes              int64
	measurementTime, thrashingTime, ceilingChangeTime time.Time
}

func (c *thrashingControl) isThrashing() bool { return c.excessFaultCount > thrashingFaultCount }

// limitUsableBytes records a measurement, and returns the part of availableBytes to use.
func (c *thrashingControl) limitUsableBytes(now time.Time, usage memoryUsage, availableBytes int64) int64 {
	// Faults that make more of the executable resident than ever before are first reads, as after a reboot.
	if !c.measurementTime.IsZero() && usage.mappedFileBytes <= c.peakMappedFileBytes {
		addedCount := float64(usage.majorFaultCount-c.majorFaultCount) - toleratedFaultsPerSecond*now.Sub(c.measurementTime).Seconds()
		c.excessFaultCount = min(max(c.excessFaultCount+addedCount, 0), maxFaultCount)
	}
	c.measurementTime, c.majorFaultCount, c.peakMappedFileBytes = now, usage.majorFaultCount, max(c.peakMappedFileBytes, usage.mappedFileBytes)
	if c.isThrashing() {
		c.thrashingTime = now
	}
	if now.Sub(c.ceilingChangeTime) >= ceilingInterval {
		c.ceilingChangeTime = now
		c.adjustCeiling(now, usage, availableBytes)
		c.wasThrashing = c.isThrashing()
	}
	if c.ceilingBytes == 0 {
		return availableBytes
	}
	return min(c.ceilingBytes, availableBytes)
}

func (c *thrashingControl) adjustCeiling(now time.Time, usage memoryUsage, availableBytes int64) {
	switch {
	case c.isThrashing():
		startBytes := cmp.Or(c.ceilingBytes, availableBytes)
		if !c.wasThrashing {
			// A ceiling above the budget that the process now fills would release nothing.
			startBytes = min(startBytes, usage.anonymousBytes*100/processPercent)
		}
		floorBytes := max((usage.liveBytes+usage.getForeignBytes())*100/maxLivePercent, minUsableBytes)
		c.ceilingBytes = max(startBytes*(100-ceilingDecreasePercent)/100, floorBytes)
	case c.ceilingBytes != 0 && now.Sub(c.thrashingTime) >= ceilingIncreaseDelay:
		if c.ceilingBytes += availableBytes * ceilingIncreasePercent / 100; c.ceilingBytes >= availableBytes {
			c.ceilingBytes = 0
		}
	}
}
