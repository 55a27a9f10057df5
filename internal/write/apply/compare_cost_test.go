package apply

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

// numberedView has keyCount keys that each cost 1 KiB. The version number of each is its index.
type numberedView struct {
	View
	keyCount, walkCount int
}

func (v *numberedView) VisitVersions(_ mvcc.KeyRange, visit func(*mvcc.Version) bool) error {
	if v.walkCount++; v.walkCount > 1 {
		return nil
	}
	version := mvcc.Version{Key: make([]byte, 1024-versionOverheadBytes)}
	for version.VersionNumber < int64(v.keyCount) && visit(&version) {
		version.VersionNumber++
	}
	return nil
}

// Members of release 0.1.0 count whole steps of 128 KiB, and would diverge on any other cost.
func TestMetadataCompareCountsWholeStepsInOneWalk(t *testing.T) {
	const keyCount = 300
	for firstFailingIndex, expectedKeyCount := range map[int64]int64{0: 128, 127: 128, 128: 256, 256: keyCount, keyCount: keyCount} {
		view := &numberedView{keyCount: keyCount}
		e := evaluator{state: view}
		holds, err := e.evaluateCompare(&compare{
			key: []byte{0}, rangeEnd: []byte{0}, target: pb.Compare_VERSION, result: pb.Compare_LESS, number: firstFailingIndex,
		})
		require.NoError(t, err)
		require.Equal(t, firstFailingIndex == keyCount, holds)
		require.Equal(t, expectedKeyCount<<10, e.compareCostBytes)
		require.Equal(t, 1, view.walkCount)
	}
}
