package divergence

import (
	"fmt"
)

// ErrSuspended is the reason why a member answers no client during a dispute.
var ErrSuspended = fmt.Errorf("this member does not serve, because %w: start the stopped voters with their data, "+
	"or see \"A diverged member\" in docs/recovery.md", ErrDisputed)

// Storage is the part of the data directory and of the store that a Checker uses.
type Storage interface {
	IsMarkedDisputed() (bool, error)
	SetDisputed(isDisputed bool) error
	// IsUnconfirmedCopy is true from the installation of a snapshot until ConfirmCopy with at least its index.
	IsUnconfirmedCopy() (bool, error)
	ConfirmCopy(index uint64) error
	contentStorage
}

// LoadState must precede CompareHashes. It continues the dispute of an earlier process.
func (c *Checker) LoadState(storage Storage) error {
	isMarked, err := storage.IsMarkedDisputed()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.storage, c.content.storage, c.isMarkedDisputed = storage, storage, isMarked
	c.isSuspended.Store(isMarked)
	c.setDisputedLocked(false)
	return err
}

// CheckServable returns ErrSuspended from the start of a dispute until a majority confirms this member's state. It takes no lock.
func (c *Checker) CheckServable() error {
	if c.isSuspended.Load() {
		return ErrSuspended
	}
	return nil
}

// GetSuspensions returns a channel that has a value after CheckServable has begun to fail.
func (c *Checker) GetSuspensions() <-chan struct{} { return c.suspensions }

func (c *Checker) suspendLocked(disputedIndex uint64) {
	if !c.isSuspended.Swap(true) {
		c.disputedIndex = disputedIndex
		c.suspensions.Notify()
	}
}

// storeState runs after each response, so it repeats a write that has failed.
func (c *Checker) storeState() error {
	if isSuspended := c.isSuspended.Load(); isSuspended != c.isMarkedDisputed {
		if err := c.storage.SetDisputed(isSuspended); err != nil {
			return err
		}
		c.isMarkedDisputed = isSuspended
	}
	return c.storage.ConfirmCopy(c.lastConfirmedIndex)
}
