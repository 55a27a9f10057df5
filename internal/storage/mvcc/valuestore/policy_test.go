package valuestore

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIncompleteMergesThatDelayWritesPrecedeRewrites(t *testing.T) {
	newRun := func() *run {
		return &run{files: []*runFile{{fileDescriptor: fileDescriptor{Root: blockHandle{Offset: 1 << 20}}}}}
	}
	withGarbage, merging := newRun(), &run{inputs: slices.Repeat([]*run{newRun()}, maxMergeWidth)}
	withGarbage.files[0].garbageBytes.Store(1 << 20)
	conditions := Conditions{WorkingSpaceBytes: math.MaxInt64}

	chosen, _ := chooseTask([]*run{withGarbage, merging}, conditions)
	require.Same(t, withGarbage.files[0], chosen.file)
	chosen, _ = chooseTask([]*run{withGarbage, merging, merging}, conditions)
	require.Equal(t, task{start: 2, end: 3, mayKeepGarbage: true}, chosen)
}
