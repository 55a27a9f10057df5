package mvcc_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

// Random keys of one size do not compress, so the tables of two flushes have their blocks at the same offsets.
func TestStaleExtentInTheMiddleOfATableIsCorruption(t *testing.T) {
	t.Parallel()
	const keyCount, keySizeBytes, extentStart, extentEnd = 100, 4000, 64 << 10, 192 << 10
	fs := vfs.NewMem()
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{FS: fs, CopyDelay: time.Hour, IndexBytes: 256 << 20, OnFatalError: func(error) {}}})
	f.UpgradeFormat()
	// These raise Pebble's sequence numbers to one width.
	for number := range keyCount {
		f.Put(strconv.Itoa(number), "value")
	}
	f.Flush()
	keyData := make([]byte, 2*keyCount*keySizeBytes)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(keyData) // It never fails.
	keys := slices.Collect(slices.Chunk(keyData, keySizeBytes))
	for flushedKeys := range slices.Chunk(keys, keyCount) {
		var puts []mvcctest.Operation
		for _, key := range flushedKeys {
			puts = append(puts, mvcctest.NewPut(key, nil))
		}
		f.Apply(puts...)
		f.Flush()
	}
	f.Close()
	// Each flush has written a large table of current rows, and then one of event rows.
	var tables [][]byte
	damageFiles(t, fs, path.Join(mvcctest.StoreDirectory, "index/*.sst"), func(contents []byte) []byte {
		if len(contents) > extentEnd {
			if tables = append(tables, bytes.Clone(contents)); len(tables) == 3 {
				copy(contents[extentStart:extentEnd], tables[0][extentStart:])
			}
		}
		return contents
	})
	require.Len(t, tables, 4)
	f.Restart()
	corruptReadCount := 0
	for _, key := range keys {
		err := compareRange(f.Store, f.Model, mvcc.KeyRange{Start: key, End: append(key, 0)}, mvcc.AtRevision(f.Model.GetRevision()))
		if errors.Is(err, mvcc.ErrCorrupt) {
			corruptReadCount++
		} else if err != nil {
			t.Fatalf("wrong answer for the key that starts with %x: %.100s", key[:8], err)
		}
	}
	require.Positive(t, corruptReadCount)
}
