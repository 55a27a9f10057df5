package mvcc

// DiskReserve is the preallocated disk space from which the writes of Options.FS take what they lack.
type DiskReserve interface {
	// ReserveTombstones receives the sum of GetDeletionSizeBytes over the keys that a Commit has attached to leases, before that returns.
	ReserveTombstones(sizeBytes int64)
	// GetFailedWriteCount rises with each attempt of a write for which the reserve has no space either.
	GetFailedWriteCount() uint64
}

type noDiskReserve struct{}

func (noDiskReserve) ReserveTombstones(int64)     {}
func (noDiskReserve) GetFailedWriteCount() uint64 { return 0 }
