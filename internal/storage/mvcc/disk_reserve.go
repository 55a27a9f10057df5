package mvcc

// DiskReserve is the preallocated disk space from which the writes of Options.FS take what they lack.
type DiskReserve interface {
	// ReserveTombstones receives the sum of GetDeletionSizeBytes over the keys that a Commit has attached to leases, before that returns.
	ReserveTombstones(sizeBytes int64)
	// GetFailedWriteCount rises with each attempt of a write for which the reserve has no space either.
	GetFailedWriteCount() uint64
	// AbortBackups ends the running backups, whose hard links keep replaced files, and reports whether there were any.
	AbortBackups() (hasAborted bool)
	// IsStopping makes the Writer fail instead of waiting for disk space.
	IsStopping() bool
}

type noDiskReserve struct{}

func (noDiskReserve) ReserveTombstones(int64)     {}
func (noDiskReserve) GetFailedWriteCount() uint64 { return 0 }
func (noDiskReserve) AbortBackups() bool          { return false }
func (noDiskReserve) IsStopping() bool            { return false }
