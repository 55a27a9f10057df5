package mvcc

// VisitLeaseKeys is Store.VisitLeaseKeys with all events of w.
func (w *Writer) VisitLeaseKeys(lease LeaseID, fromKey []byte, visit func(key []byte) bool) error {
	if err := w.flushBatch(); err != nil {
		return err
	}
	return w.recordError(visitRows(w.engine.index, appendLeaseRowKey(nil, lease, fromKey), leaseRowHeaderSizeBytes, func(key, _ []byte) bool { return visit(key) }))
}
