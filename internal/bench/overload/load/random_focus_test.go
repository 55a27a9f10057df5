package load

import (
	"hash/crc32"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The journal names rounds by their seed and index. A change to the generator must keep them.
func TestRecordedSeedKeepsItsRounds(t *testing.T) {
	var descriptions []byte
	for index := range 8 {
		// Protobuf's text format adds spaces that depend on a hash of the binary.
		descriptions = append(descriptions, strings.ReplaceAll(DrawRandomRound(31, index, 128<<20).String(), " ", "")...)
	}
	require.EqualValues(t, 0x6e004158, crc32.ChecksumIEEE(descriptions))
}

func TestRoundsCoverEveryIndexAndEveryFocus(t *testing.T) {
	for seed, expected := range map[uint64][]focus{1: focuses, 2: focuses[:len(focuses)-1]} {
		for index, unfocusedCount := 0, 0; len(expected) > 0; index = GetNextRoundIndex(index) {
			if index < focusedRoundOffset {
				require.Equal(t, unfocusedCount, index)
				unfocusedCount++
				continue
			}
			require.Contains(t, DrawRandomRound(seed, index, 128<<20).String(), "focus on "+expected[0].name)
			expected = expected[1:]
		}
	}
}
