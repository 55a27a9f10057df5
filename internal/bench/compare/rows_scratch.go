package compare

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/bench/workload"
)

// The rows of this file write scratch keys: groups of keys outside the keyspace,
// which the history does not cover. Each row checks its own answers.
const (
	groupKeyCount = 100
	// deletedGroupCount is the count at scale 1.
	deletedGroupCount   = 1000
	smallValueSizeBytes = 100
	largeValueSizeBytes = 512 << 10
	// largeValueCount is the count at scale 1. It limits the disk space of a run.
	largeValueCount = 1000
)

func (s *session) formatScratchPrefix() string { return "/scratch/" + s.rowName + "/" }

func (s *session) formatGroupPrefix(groupIndex int) string {
	return fmt.Sprintf("%s%08x/", s.formatScratchPrefix(), uint32(groupIndex)*2654435761) // The odd factor permutes the groups.
}

func (s *session) newValue(writeID, sizeBytes int) string {
	value, _ := s.values.AppendValue(nil, uint64(writeID), 0, sizeBytes)
	return string(value)
}

// putGroup writes keyCount keys in one transaction.
func (s *session) putGroup(ctx context.Context, client *clientv3.Client, groupIndex, keyCount int, options ...clientv3.OpOption) error {
	prefix, operations := s.formatGroupPrefix(groupIndex), make([]clientv3.Op, keyCount)
	for i := range operations {
		operations[i] = clientv3.OpPut(fmt.Sprint(prefix, i), s.newValue(groupIndex*keyCount+i, smallValueSizeBytes), options...)
	}
	_, err := client.Txn(ctx).Then(operations...).Commit()
	return err
}

func (s *session) countScratchKeys(ctx context.Context) (int, error) {
	response, err := s.connections[0].Get(ctx, s.formatScratchPrefix(), clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return int(response.Count), nil
}

func (s *session) checkScratchKeyCount(ctx context.Context, expected int) error {
	actual, err := s.countScratchKeys(ctx)
	if err == nil && actual != expected {
		return fmt.Errorf("prefix %q has %d keys, expected %d", s.formatScratchPrefix(), actual, expected)
	}
	return err
}

// measureBatchedWrites measures transactions that each create a group.
func measureBatchedWrites(ctx context.Context, s *session) (Measurement, error) {
	var groupCount atomic.Int64
	measurement, err := s.measureClosedLoop(ctx, min(batchClientCount, s.ClientCount), func(ctx context.Context, client *clientv3.Client) error {
		return s.putGroup(ctx, client, int(groupCount.Add(1)), groupKeyCount)
	})
	if err != nil {
		return Measurement{}, err
	}
	return measurement, s.checkScratchKeyCount(ctx, int(groupCount.Load())*groupKeyCount)
}

// measureDeletions writes the groups, and measures deletionCount calls of deleteKeys, which must delete them all.
func (s *session) measureDeletions(ctx context.Context, groupCount, clientCount, deletionCount int, deleteKeys indexedOperation) (Measurement, error) {
	if _, err := s.runForEachIndex(ctx, batchClientCount, groupCount, func(ctx context.Context, client *clientv3.Client, groupIndex int) error {
		return s.putGroup(ctx, client, groupIndex, groupKeyCount)
	}); err != nil {
		return Measurement{}, err
	}
	measurement, err := s.measureTask(ctx, func() (tally, error) {
		result, err := s.runForEachIndex(ctx, clientCount, deletionCount, deleteKeys)
		result.unitCount = float64(groupCount * groupKeyCount)
		return result, err
	})
	if err != nil {
		return Measurement{}, err
	}
	return measurement, s.checkScratchKeyCount(ctx, 0)
}

func deleteExactly(ctx context.Context, client *clientv3.Client, expectedCount int, key string, options ...clientv3.OpOption) error {
	response, err := client.Delete(ctx, key, options...)
	if err == nil && response.Deleted != int64(expectedCount) {
		return fmt.Errorf("the deletion of %q removed %d keys, expected %d", key, response.Deleted, expectedCount)
	}
	return err
}

func measureKeyDeletions(ctx context.Context, s *session) (Measurement, error) {
	groupCount := s.scaleCount(deletedGroupCount / 2)
	return s.measureDeletions(ctx, groupCount, s.ClientCount, groupCount*groupKeyCount, func(ctx context.Context, client *clientv3.Client, index int) error {
		return deleteExactly(ctx, client, 1, fmt.Sprint(s.formatGroupPrefix(index%groupCount), index/groupCount))
	})
}

func measureGroupDeletions(ctx context.Context, s *session) (Measurement, error) {
	groupCount := s.scaleCount(deletedGroupCount)
	return s.measureDeletions(ctx, groupCount, batchClientCount, groupCount, func(ctx context.Context, client *clientv3.Client, groupIndex int) error {
		return deleteExactly(ctx, client, groupKeyCount, s.formatGroupPrefix(groupIndex), clientv3.WithPrefix())
	})
}

func measurePrefixDeletion(ctx context.Context, s *session) (Measurement, error) {
	groupCount := s.scaleCount(deletedGroupCount)
	return s.measureDeletions(ctx, groupCount, 1, 1, func(ctx context.Context, client *clientv3.Client, _ int) error {
		return deleteExactly(ctx, client, groupCount*groupKeyCount, s.formatScratchPrefix(), clientv3.WithPrefix())
	})
}

func (s *session) putLargeValues(ctx context.Context, valueCount int) (tally, error) {
	return s.runForEachIndex(ctx, largeRequestClientCount, valueCount, func(ctx context.Context, client *clientv3.Client, index int) error {
		_, err := client.Put(ctx, s.formatGroupPrefix(index), s.newValue(index, largeValueSizeBytes))
		return err
	})
}

func measureLargeWrites(ctx context.Context, s *session) (Measurement, error) {
	valueCount := s.scaleCount(largeValueCount)
	measurement, err := s.measureTask(ctx, func() (tally, error) { return s.putLargeValues(ctx, valueCount) })
	if err != nil {
		return Measurement{}, err
	}
	return measurement, s.checkScratchKeyCount(ctx, valueCount)
}

func measureLargeReads(ctx context.Context, s *session) (Measurement, error) {
	valueCount := s.scaleCount(largeValueCount / 10)
	if _, err := s.putLargeValues(ctx, valueCount); err != nil {
		return Measurement{}, err
	}
	return s.measureClosedLoop(ctx, min(largeRequestClientCount, s.ClientCount), func(ctx context.Context, client *clientv3.Client) error {
		index := rand.IntN(valueCount)
		response, err := client.Get(ctx, s.formatGroupPrefix(index))
		if err != nil {
			return err
		}
		if len(response.Kvs) == 1 {
			if header, isIntact := workload.ParseValue(response.Kvs[0].Value); isIntact && header.WriteID == uint64(index) {
				return nil
			}
		}
		return fmt.Errorf("key %q lacks the value of write %d", s.formatGroupPrefix(index), index)
	})
}
