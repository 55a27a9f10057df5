package snapshot

// compactRevisionGaps compacts the extracted store at the end of its last mvcc.RevisionGap. etcd cannot
// record a gap, so it would answer clients that have seen a skipped revision, and reuse an uncrossed gap.
func (e *exporter) compactRevisionGaps() error {
	gaps := e.store.GetRevisionGaps()
	if len(gaps) == 0 {
		return nil
	}
	gapEnd := gaps[len(gaps)-1].End
	writer := e.store.BeginWrite()
	defer writer.Abort()
	current, compacted := writer.GetRevisions()
	if err := writer.SetRevisions(max(current, gapEnd), max(compacted, gapEnd)); err != nil {
		return err
	}
	return writer.Commit(e.store.GetAppliedState())
}
