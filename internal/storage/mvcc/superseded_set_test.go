package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSupersededSetEqualsAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set supersededSet
	var events []Sequence
	isSuperseded, last := map[Sequence]bool{}, Sequence{Revision: 1}
	for step := range 50_000 {
		// An import has gaps between revisions, and within them.
		if gap := random.IntN(1 + random.IntN(3)); random.IntN(4) == 0 {
			last.SubRevision += uint32(1 + gap)
		} else {
			last = Sequence{Revision: last.Revision + Revision(1+gap), SubRevision: uint32(random.IntN(20) / 18)}
		}
		set.addEvent(last)
		events = append(events, last)
		if marked := events[random.IntN(len(events))]; random.IntN(3) == 0 {
			set.markSuperseded(marked)
			isSuperseded[marked] = true
		}
		if step%300 == 0 {
			events = events[random.IntN(len(events)):]
			set.removeBefore(events[0])
			for _, event := range events {
				require.Equal(t, isSuperseded[event], set.isSuperseded(event), "step %d, event %s", step, event)
			}
			require.Less(t, set.getSizeBytes(), int64(64+25*len(events)))
		}
	}
}

func TestSupersededSetNeedsOneBitForARevisionWithOneEvent(t *testing.T) {
	var set supersededSet
	for revision := range Revision(64_000) {
		set.addEvent(Sequence{Revision: revision})
	}
	require.Less(t, set.getSizeBytes(), int64(64_000/8+64))
}
