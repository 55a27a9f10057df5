package client

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

const fixturePath = "testdata/checkpoint-1"

var fixtureHeader = checkpointHeader{key: "/fleet/", rangeEnd: "/fleet0", historyID: 1_800_000_000_000_001, position: Position{ClusterID: 1<<63 + 7, Revision: 300}}

func newFixtureKeyValues() []*mvccpb.KeyValue {
	return []*mvccpb.KeyValue{
		{Key: []byte("/fleet/a"), CreateRevision: 2, ModRevision: 2, Version: 1},
		{Key: []byte("/fleet/a\x00\xff"), CreateRevision: 3, ModRevision: 299, Version: 17, Value: bytes.Repeat([]byte("spans a frame "), 20_000)},
		{Key: []byte("/fleet/b"), CreateRevision: 4, ModRevision: 5, Version: 2, Lease: -9, Value: []byte("leased")},
	}
}

func TestCheckpointOfVersion1IsReadable(t *testing.T) {
	header, keyValues, err := decodeCheckpoint(readFile(t, fixturePath))
	require.NoError(t, err)
	require.Equal(t, fixtureHeader, header)
	requireEqualKeyValues(t, newFixtureKeyValues(), keyValues)
}

func TestDamagedCheckpointYieldsNoKeyValue(t *testing.T) {
	intact := readFile(t, fixturePath)
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1 << (offset % 8)
		for _, damaged := range [][]byte{flipped, intact[:offset], slices.Concat(intact, intact[offset:])} {
			_, keyValues, err := decodeCheckpoint(damaged)
			require.Error(t, err, "offset %d", offset)
			require.Empty(t, keyValues, "offset %d", offset)
		}
	}
	intact[len(checkpointMagic)] = 2
	_, _, err := decodeCheckpoint(intact)
	require.ErrorContains(t, err, "format version 2")
}

func TestInvalidExportIsRefused(t *testing.T) {
	for _, secondKey := range []string{"/fleet/a", "/fleet/b", "/other"} {
		keyValues := []*mvccpb.KeyValue{{Key: []byte("/fleet/b")}, {Key: []byte(secondKey)}}
		require.ErrorContains(t, encodeCheckpoint(io.Discard, fixtureHeader, slices.Values(keyValues)), secondKey)
	}
}
