package roofline

import (
	"github.com/RaduBerinde/btreemap"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// pagePosition identifies the request for a list's next page.
type pagePosition struct {
	keys     keyRange
	revision int64
}

// pageCursor holds a list's snapshot, and the number of its keys that no page has returned.
type pageCursor struct {
	records        *btreemap.BTreeMap[string, *record]
	remainingCount int64
}

// readPage returns an encoded RangeResponse. position must have revision 0, or continue an earlier page.
func (s *server) readPage(position pagePosition, limit int64) ([][]byte, error) {
	lowerBound, upperBound := btreemap.GE(position.keys.start), btreemap.LT(position.keys.end)
	var cursor pageCursor
	if position.revision == 0 {
		cursor.records, position.revision = s.store.takeSnapshot()
		for range cursor.records.Ascend(lowerBound, upperBound) {
			cursor.remainingCount++
		}
	} else if stored, isFound := s.cursors.Load(position); isFound {
		cursor = stored.(pageCursor)
	} else {
		return nil, errUnsupported
	}
	response := [][]byte{mustEncode(&pb.RangeResponse{Header: newHeader(position.revision), Count: cursor.remainingCount, More: cursor.remainingCount > limit})}
	for key, current := range cursor.records.Ascend(lowerBound, upperBound) {
		if response = append(response, current.encoded); int64(len(response)) > limit {
			position.keys.start = key + "\x00"
			s.cursors.Store(position, pageCursor{cursor.records, cursor.remainingCount - limit})
			break
		}
	}
	return response, nil
}
