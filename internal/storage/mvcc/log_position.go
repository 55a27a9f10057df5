package mvcc

import "levee.example/levee/internal/storage/raftlog"

// FindLogPosition returns where the log has the value of version, unless its segment is deleted. Such values are in write order, and all others in key order.
func (s *Store) FindLogPosition(version *Version) (_ raftlog.Position, isInLog bool, err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return 0, false, err
	}
	defer s.releaseEngine(&err)
	position := version.address.position
	return position, version.hasLoggedValue() && position.GetSegmentID() >= e.options.Log.GetSegmentID(0), nil
}
