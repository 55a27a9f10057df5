package regression

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/divergence"
	"levee.example/levee/internal/tools/localcluster"
)

func (s *scenario) findFiles(member *localcluster.Member, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(member.DataDirectory, pattern))
	require.NoError(s.t, err)
	return paths
}

// replaceFirstValue gives the unsalted value file at path the intact first block of a file whose first value differs.
func replaceFirstValue(t *testing.T, path string) {
	const fileHeaderSizeBytes, blockHeaderSizeBytes, sequenceSizeBytes = 8, 9, 12
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	block := contents[fileHeaderSizeBytes:]
	block = block[:binary.LittleEndian.Uint32(block[crc32.Size:])]
	record := block[blockHeaderSizeBytes:]
	keySizeBytes, keyFieldBytes := binary.Uvarint(record)
	valueSizeBytes, valueFieldBytes := binary.Uvarint(record[keyFieldBytes:])
	value := record[keyFieldBytes+valueFieldBytes+sequenceSizeBytes+int(keySizeBytes):][:valueSizeBytes]
	value[len(value)-1]++
	for _, checksummed := range [][]byte{value, block} {
		binary.LittleEndian.PutUint32(checksummed, crc32.Checksum(checksummed[crc32.Size:], crc32.MakeTable(crc32.Castagnoli)))
	}
	require.NoError(t, os.WriteFile(path, contents, 0))
}

func TestMemberWithAStaleBlockOfAnEarlierFormatStopsAfterTheUpgrade(t *testing.T) {
	const valueFilePattern = "generation-*/store/values/*.run"
	s := startUpgradeScenario(t, "levee-0.2.0", 0)
	members := s.GetMembers()
	stale, revision := members[0], s.putKey(members[0], "key")
	// A second file shows that the first one is committed.
	for fileCount := range 2 {
		s.putKey(stale, "later")
		s.waitUntil("the member has copied its values", func() bool { return len(s.findFiles(stale, valueFilePattern)) > fileCount })
	}
	require.NoError(t, s.StopMembers(s.newContext(), members...))
	replaceFirstValue(t, s.findFiles(stale, valueFilePattern)[0])
	for _, member := range members {
		member.ExtraEnvironment = []string{"MEMBER_BINARY=" + s.currentBinary}
	}
	require.NoError(t, stale.Start())
	require.NoError(t, s.StartMembers(members[1:]...))
	s.waitUntil("the member with the stale block exits", func() bool { return !stale.IsRunning() })
	require.ErrorContains(t, stale.GetExitError(), divergence.ErrDiverged.Error()+": the hash of its stored keys and values")

	require.NoError(t, os.RemoveAll(stale.DataDirectory))
	require.NoError(t, s.StartMembers(stale))
	require.NoError(t, s.WaitUntilReady(s.newContext()))
	for _, member := range members {
		s.waitUntil(member.Name+" has compared its contents", func() bool { return len(s.findFiles(member, "generation-*/store/uncompared")) == 0 })
	}
	s.requireKeyEverywhere(revision)
}
