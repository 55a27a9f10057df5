package witness

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireRecord(t *testing.T, file *File, expected *Record) {
	t.Helper()
	actual, err := file.Read()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRecordOutlivesTheProcessButNotTheBoot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "directory", "witness")
	record := &Record{IsValid: true, ClusterID: 1, Token: [16]byte{2}, SyncCounter: 3, VoterCount: 5}
	file, err := Open(path)
	require.NoError(t, err)
	requireRecord(t, file, nil)
	require.NoError(t, file.Write(record))
	_, err = Open(path)
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, file.Close())

	file, err = Open(path)
	require.NoError(t, err)
	requireRecord(t, file, record)
	file.bootID[0]++
	requireRecord(t, file, nil)

	require.NoError(t, file.Write(record))
	_, err = file.file.WriteAt([]byte{0xff}, 50)
	require.NoError(t, err)
	requireRecord(t, file, nil)

	require.NoError(t, file.Write(record))
	require.NoError(t, file.Write(nil))
	requireRecord(t, file, nil)
	require.NoError(t, file.Close())
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	file, err := Open(filepath.Join(t.TempDir(), "witness"))
	require.NoError(t, err)
	encoded, err := binary.Append(nil, binary.LittleEndian, &page{Version: formatVersion + 1, BootID: file.bootID})
	require.NoError(t, err)
	_, err = file.file.WriteAt(appendChecksum(encoded), 0)
	require.NoError(t, err)
	_, err = file.Read()
	require.ErrorContains(t, err, "format version 2")
	require.NoError(t, file.Close())
}
