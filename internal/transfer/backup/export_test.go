package backup

// DenySnapshotCopy makes Extract assume that a copy of the snapshot does not fit on the disk.
func (o *ExtractOptions) DenySnapshotCopy() { o.freeBytes = 1 }
