package backup_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/backup/objectstore"
)

// smallCacheStore counts what a bucket would transfer for one object if its cache had 1 MiB.
type smallCacheStore struct {
	objectstore.Store
	object *io.SectionReader

	mutex              sync.Mutex
	cachedBlockIndexes []int64
	transferredBytes   int64
}

func (s *smallCacheStore) OpenRanges(ctx context.Context, name string) (objectstore.RangeReader, error) {
	reader, err := s.Store.OpenRanges(ctx, name)
	if s.object = reader.SectionReader; err == nil {
		reader.SectionReader = io.NewSectionReader(s, 0, reader.Size())
	}
	return reader, err
}

func (s *smallCacheStore) ReadAt(buffer []byte, offset int64) (int, error) {
	const blockBytes, maxBlockCount = 32 << 10, 32
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := offset / blockBytes; index*blockBytes < offset+int64(len(buffer)); index++ {
		if !slices.Contains(s.cachedBlockIndexes, index) {
			s.cachedBlockIndexes = append(s.cachedBlockIndexes[max(len(s.cachedBlockIndexes)+1-maxBlockCount, 0):], index)
			s.transferredBytes += blockBytes
		}
	}
	return s.object.ReadAt(buffer, offset)
}

func TestExtractWithoutACopyReadsTheSnapshotAboutFourTimes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	random, value := rand.NewChaCha8([32]byte{1}), make([]byte, 4000)
	for range 15 {
		var puts []clientv3.Op
		for range 100 {
			_, _ = random.Read(value)
			puts = append(puts, clientv3.OpPut(fmt.Sprint(random.Uint64()), string(value)))
		}
		_, err := f.client.Txn(t.Context()).Then(puts...).Commit()
		require.NoError(t, err)
	}
	_, err := f.client.Compact(t.Context(), int64(f.putKey("last", "")))
	require.NoError(t, err)
	f.startRecording()()
	store := &smallCacheStore{Store: f.options.Store}
	path, _, err := extractPoint(t, store, backup.Point{}, (*backup.ExtractOptions).DenySnapshotCopy)
	require.NoError(t, err)
	require.Less(t, float64(store.transferredBytes)/float64(store.object.Size()), 5.0)
	require.True(t, slices.Equal(readKeys(t, f.client, 0), readFileKeys(t, path)))
}
