package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

const maxMemtableBytes = 256 << 20

// errorLogger drops Pebble's informational lines.
type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

// sortRows passes the rows of produce to consume in key order. Without compactions, Pebble is an external
// merge sort: each memtable becomes one sorted run in directory, and an iterator merges all runs.
func sortRows(ctx context.Context, directory string, memoryBytes int64, produce func(addRow rowFunc) error, consume rowFunc) (err error) {
	options := &pebble.Options{
		DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: math.MaxInt32, FlushSplitBytes: math.MaxInt32,
		MemTableSize: uint64(min(memoryBytes/3, maxMemtableBytes)), Logger: errorLogger{pebble.DefaultLogger},
	}
	options.TargetFileSizes[0], options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize = maxMemtableBytes, 8<<10, 2<<10
	runs, err := pebble.Open(directory, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, runs.Close()) }()
	if err := produce(func(key, value []byte) error { return runs.Set(key, value, pebble.NoSync) }); err != nil {
		return err
	}
	iterator, err := runs.NewIter(nil)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = cmp.Or(consume(bytes.Clone(iterator.Key()), bytes.Clone(value)), ctx.Err())
		}
	}
	return errors.Join(err, iterator.Close())
}
