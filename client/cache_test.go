package client

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestCacheShowsAndReportsOnlyCommittedDifferences(t *testing.T) {
	var changes []string
	cache := NewCache(func(previous, current *mvccpb.KeyValue) {
		changes = append(changes, fmt.Sprintf("%s>%s", previous.GetValue(), current.GetValue()))
	})
	// The first byte of a value is its key.
	beginList := func(values ...string) {
		changes = nil
		cache.Reset()
		for _, value := range values {
			require.NoError(t, cache.Apply(&mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(value[:1]), Value: []byte(value)}}))
		}
	}
	beginList("a1", "b1", "c1")
	require.NoError(t, cache.Commit(Position{Revision: 5}))
	require.ElementsMatch(t, []string{">a1", ">b1", ">c1"}, changes)

	// A Mirror ends during a list, and the next one resumes at the last commit.
	beginList("a2")
	require.NoError(t, cache.Commit(Position{Revision: 5}))
	require.Empty(t, changes)

	beginList("a1", "b2", "d2")
	require.Equal(t, "b1", string(cache.Get("b").Value))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, cache.WaitForRevision(canceled, 6), context.Canceled)
	result := make(chan error)
	go func() { result <- cache.WaitForRevision(t.Context(), 6) }()
	require.NoError(t, cache.Commit(Position{Revision: 9}))
	require.NoError(t, <-result)
	require.ElementsMatch(t, []string{"b1>b2", "c1>", ">d2"}, changes)
	require.Nil(t, cache.Get("c"))
}
