package mvcc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestPrefetchDoesNotHideLaterWrites(t *testing.T) {
	key := []byte("key")
	deleteKey := func(t *testing.T, writer *mvcc.Writer, keyRange mvcc.KeyRange) {
		count, err := writer.DeleteRange(keyRange)
		require.NoError(t, err)
		require.EqualValues(t, 1, count.KeyCount)
	}
	for name, write := range map[string]func(*testing.T, *mvcc.Writer){
		"cached": func(t *testing.T, writer *mvcc.Writer) {
			deleteKey(t, writer, mvcc.KeyRange{Start: key, End: []byte("key\x00")})
		},
		"bypassing the cache": func(t *testing.T, writer *mvcc.Writer) {
			deleteKey(t, writer, mvcc.KeyRange{Start: key, End: []byte("l")})
		},
		"evicted": func(t *testing.T, writer *mvcc.Writer) {
			deleteKey(t, writer, mvcc.KeyRange{Start: key, End: []byte("key\x00")})
			for index := range 5000 {
				_, _, err := writer.GetVersion(fmt.Append(nil, index))
				require.NoError(t, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: 1 << 20}})
			f.Put(string(key), "value")
			f.Restart()
			writer := f.Store.BeginWrite()
			defer writer.Abort()
			writer.StartPrefetch([][]byte{key})
			write(t, writer)
			writer.Prefetch(nil)
			_, isLive, err := writer.GetVersion(key)
			require.NoError(t, err)
			require.False(t, isLive)
		})
	}
}

func TestWriteThatExceedsTheLatestTableSeesItsOwnChanges(t *testing.T) {
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.ShrinkLatestTable(mvcc.Options{})})
	var transactions [][]mvcctest.Operation
	for index := range 1000 {
		transactions = append(transactions, []mvcctest.Operation{mvcctest.NewPut(fmt.Append(nil, index%100), fmt.Append(nil, index))})
	}
	f.ApplyBatch(transactions...)
	requireEqualToModel(t, f.Store, f.Model)
}
