package consensus

// GetHistoryID returns a number above zero. It changes when a sole voter has elected itself from a disk
// that may be an old copy. The cluster keeps its ID then, but may have lost revisions.
func (n *Node) GetHistoryID() uint64 {
	// The goroutine that has released a read publishes the new view before it unlocks.
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return uint64(n.view.Load().known.BranchTime) + 1
}
