package mvcc

// GetEmptyRange returns the range that the Writer knows to be empty, or nil.
func GetEmptyRange(s *Store) *KeyRange {
	writer := s.BeginWrite()
	defer writer.endWrite()
	return writer.emptyRange
}
