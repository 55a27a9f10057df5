package backup

import (
	"levee.example/levee/internal/write/changes"
)

// inferOutage sets the OutageTime of a segment of release 0.4.0 that has users or tenants and spans more than maxSettingsAge.
// That release records neither their time nor outages, so they can have changed at any time since the segment previous.
func (s *segment) inferOutage(previous segmentRecord) error {
	isTimed := s.hasTimedMark()
	if isTimed || previous.Index == 0 || s.Index == s.ChainIndex || s.EndTime.Sub(previous.EndTime) <= maxSettingsAge {
		return nil
	}
	return s.visitChanges(func(change changes.Change) error {
		if (change.Kind == changes.SetAuth || change.Kind == changes.SetTenants) && change.Version == 0 {
			s.OutageTime = previous.EndTime
		}
		return nil
	})
}
