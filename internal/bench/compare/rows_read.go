package compare

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/emptyserver"
	"levee.example/levee/internal/bench/history"
	"levee.example/levee/internal/bench/workload"
)

const (
	smallListKeyCount = emptyserver.RangeKeyCount
	sortedListLimit   = 10
	txnReadCount      = 10
)

// recordRead completes record, which has its range, start time and revision.
func (s *session) recordRead(record history.List, keyValues []*mvccpb.KeyValue) error {
	var recorder history.ListRecorder
	for _, keyValue := range keyValues {
		if err := recorder.AddKeyValue(keyValue); err != nil {
			return err
		}
	}
	record.Client, record.Summary = s.rowName, recorder.Summary
	s.addLists(record)
	return nil
}

func (s *session) getRange(ctx context.Context, client *clientv3.Client, keyRange workload.KeyRange, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	key, rangeEnd := s.keyspace.FormatRange(keyRange)
	return client.Get(ctx, key, append(options, clientv3.WithRange(rangeEnd))...)
}

func (s *session) readRange(ctx context.Context, client *clientv3.Client, keyRange workload.KeyRange) error {
	startTime := s.clock.GetTime()
	response, err := s.getRange(ctx, client, keyRange)
	if err != nil {
		return err
	}
	return s.recordRead(history.List{Range: keyRange, StartTime: startTime, Revision: response.Header.GetRevision()}, response.Kvs)
}

func newKeyRange(keyIndex int) workload.KeyRange {
	return workload.KeyRange{First: keyIndex, End: keyIndex + 1}
}

func (s *session) drawSkewedKey() workload.KeyRange {
	return newKeyRange(s.objectWrites.takeWrite().KeyIndex)
}

func (s *session) getSkewedKey(ctx context.Context, client *clientv3.Client) error {
	return s.readRange(ctx, client, s.drawSkewedKey())
}

// getSkewedKeySerializably accepts a stale answer, if it is exact at its revision.
func (s *session) getSkewedKeySerializably(ctx context.Context, client *clientv3.Client) error {
	keyRange := s.drawSkewedKey()
	response, err := s.getRange(ctx, client, keyRange, clientv3.WithSerializable())
	if err != nil {
		return err
	}
	return s.recordRead(history.List{Range: keyRange, Revision: response.Header.GetRevision()}, response.Kvs)
}

func (s *session) getUniformKey(ctx context.Context, client *clientv3.Client) error {
	return s.readRange(ctx, client, newKeyRange(rand.IntN(s.keyspace.ObjectCount)))
}

// getOldVersion reads at a random revision between the load and the start of the row.
func (s *session) getOldVersion(ctx context.Context, client *clientv3.Client) error {
	keyRange, revision := s.drawSkewedKey(), s.loadRevision+rand.Int64N(s.rowStartRevision-s.loadRevision+1)
	response, err := s.getRange(ctx, client, keyRange, clientv3.WithRev(revision))
	if err != nil {
		return err
	}
	return s.recordRead(history.List{Range: keyRange, Revision: revision}, response.Kvs)
}

func (s *session) getKeysInTxn(ctx context.Context, client *clientv3.Client) error {
	keyRanges, operations := make([]workload.KeyRange, txnReadCount), make([]clientv3.Op, txnReadCount)
	for i := range operations {
		keyRanges[i] = s.drawSkewedKey()
		operations[i] = clientv3.OpGet(s.keyspace.FormatKey(keyRanges[i].First))
	}
	startTime := s.clock.GetTime()
	response, err := client.Txn(ctx).Then(operations...).Commit()
	if err != nil {
		return err
	}
	if len(response.Responses) != len(operations) {
		return fmt.Errorf("the transaction has %d responses, expected %d", len(response.Responses), len(operations))
	}
	for i, result := range response.Responses {
		record := history.List{Range: keyRanges[i], StartTime: startTime, Revision: response.Header.GetRevision()}
		err = errors.Join(err, s.recordRead(record, result.GetResponseRange().GetKvs()))
	}
	return err
}

func (s *session) listSmallRange(ctx context.Context, client *clientv3.Client) error {
	keyIndex := s.drawSkewedKey().First
	keyRange := s.keyspace.GetNamespaceRange(keyIndex)
	keyRange.First += (keyIndex - keyRange.First) / smallListKeyCount * smallListKeyCount
	keyRange.End = min(keyRange.End, keyRange.First+smallListKeyCount)
	return s.readRange(ctx, client, keyRange)
}

// No row deletes a key of the keyspace, so every range has all of its keys.
func checkCount(response *clientv3.GetResponse, keyRange workload.KeyRange, maxKeyValueCount int) error {
	if expected := keyRange.End - keyRange.First; response.Count != int64(expected) || len(response.Kvs) != min(expected, maxKeyValueCount) {
		return fmt.Errorf("range %v has count %d and %d key-values, expected %d and %d", keyRange, response.Count, len(response.Kvs), expected, min(expected, maxKeyValueCount))
	}
	return nil
}

func (s *session) countPrefix(ctx context.Context, client *clientv3.Client) error {
	keyRange := s.keyspace.GetPrefixRange(rand.IntN(s.keyspace.ObjectPrefixCount))
	response, err := s.getRange(ctx, client, keyRange, clientv3.WithCountOnly())
	if err != nil {
		return err
	}
	return checkCount(response, keyRange, 0)
}

// listNamespaceKeys compares a sample of the keys, because formatting all costs more than the request.
func (s *session) listNamespaceKeys(ctx context.Context, client *clientv3.Client) error {
	keyRange := s.keyspace.GetNamespaceRange(s.drawSkewedKey().First)
	response, err := s.getRange(ctx, client, keyRange, clientv3.WithKeysOnly())
	if err != nil {
		return err
	}
	if err := checkCount(response, keyRange, keyRange.End); err != nil {
		return err
	}
	offset := rand.IntN(len(response.Kvs))
	if actual, expected := response.Kvs[offset], s.keyspace.FormatKey(keyRange.First+offset); string(actual.Key) != expected || len(actual.Value) > 0 {
		return fmt.Errorf("a keys-only list has key %q with %d value bytes, expected key %q", actual.Key, len(actual.Value), expected)
	}
	return nil
}

// listNewestKeys checks the order, and records each key-value as a read of its key.
func (s *session) listNewestKeys(ctx context.Context, client *clientv3.Client) error {
	keyRange, startTime := s.keyspace.GetNamespaceRange(s.drawSkewedKey().First), s.clock.GetTime()
	response, err := s.getRange(ctx, client, keyRange, clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortDescend), clientv3.WithLimit(sortedListLimit))
	if err != nil {
		return err
	}
	if !slices.IsSortedFunc(response.Kvs, func(a, b *mvccpb.KeyValue) int { return int(b.ModRevision - a.ModRevision) }) {
		return fmt.Errorf("range %v is not in descending order of modification revisions", keyRange)
	}
	for i, keyValue := range response.Kvs {
		keyIndex, isValid := s.keyspace.ParseKey(string(keyValue.Key))
		if !isValid || keyIndex < keyRange.First || keyIndex >= keyRange.End {
			return fmt.Errorf("range %v has key %q", keyRange, keyValue.Key)
		}
		record := history.List{Range: newKeyRange(keyIndex), StartTime: startTime, Revision: response.Header.GetRevision()}
		err = errors.Join(err, s.recordRead(record, response.Kvs[i:i+1]))
	}
	return errors.Join(err, checkCount(response, keyRange, sortedListLimit))
}

// listPrefix streams the list if pageSize is 0.
func (s *session) listPrefix(ctx context.Context, prefixIndex, pageSize int) (keyCount int, err error) {
	config, keyRange := s.config, s.keyspace.GetPrefixRange(prefixIndex)
	config.Traffic.PageSize = pageSize
	result, err := clients.ListRanges(ctx, config, keyRange)
	return keyRange.End - keyRange.First, errors.Join(err, s.addReaderResult(result))
}

// measureLoneLists lists the object prefixes in turn, one at a time.
func (s *session) measureLoneLists(ctx context.Context, pageSize int) (Measurement, error) {
	var listCount, keyCount atomic.Int64
	return s.measureReads(ctx, func() (tally, error) {
		result, err := s.runForRowDuration(ctx, 1, func(ctx context.Context, _ *clientv3.Client) error {
			listedCount, err := s.listPrefix(ctx, int(listCount.Add(1))%s.keyspace.ObjectPrefixCount, pageSize)
			keyCount.Add(int64(listedCount))
			return err
		})
		result.unitCount = float64(keyCount.Load())
		return result, err
	})
}

// measureSmallListsInStorm measures small lists while the storm's controllers list whole prefixes.
func measureSmallListsInStorm(ctx context.Context, s *session) (Measurement, error) {
	controllers, err := clients.StartProcess(s.ClientCommand)
	if err != nil {
		return Measurement{}, err
	}
	defer controllers.Close()
	stormCtx, endStorms := context.WithCancel(ctx)
	var storms errgroup.Group
	storms.Go(func() (err error) {
		for err == nil && stormCtx.Err() == nil {
			err = s.runListStorm(ctx, controllers, stormCtx.Done())
		}
		return err
	})
	// An error here means that ctx has ended, which the requests report.
	_ = wait.SleepFor(ctx, s.RowDuration/2)
	measurement, err := s.measureReads(ctx, func() (tally, error) {
		return s.runForRowDuration(ctx, min(largeRequestClientCount, s.ClientCount), s.listSmallRange)
	})
	endStorms()
	return measurement, errors.Join(err, storms.Wait())
}

// runListStorm returns when every controller has listed, or when stopped is closed.
func (s *session) runListStorm(ctx context.Context, controllers *clients.Process, stopped <-chan struct{}) error {
	if err := controllers.StartControllers(ctx, s.config, 0); err != nil {
		return err
	}
	for isOver := false; !isOver; {
		if err := wait.SleepFor(ctx, readerPollInterval); err != nil {
			return err
		}
		update, err := controllers.PollReaders(ctx, 0)
		if err != nil {
			return err
		}
		select {
		case <-stopped:
			isOver = true
		default:
			isOver = update.ListedCount == s.config.Traffic.ControllerCount
		}
	}
	result, err := controllers.FinishReaders(ctx)
	return errors.Join(err, s.addReaderResult(result))
}
