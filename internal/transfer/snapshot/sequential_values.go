package snapshot

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/raftlog"
)

// loggedVersionBytes is the memory of a loggedVersion in a growing slice, apart from its key.
const loggedVersionBytes = 256

// loggedVersion has its value at position in the log.
type loggedVersion struct {
	mvcc.Version
	position raftlog.Position
}

// readValuesSequentially passes each key for which isSelected is true to consume, in the order in which the backup stores the values.
// It makes one pass over the value store, and one over the log for each memoryBytes of the versions whose values are there.
func (c Contents) readValuesSequentially(ctx context.Context, memoryBytes int64, isSelected func(key []byte) bool, consume func(version *mvcc.Version, value []byte) error) error {
	readValues := func(versions []mvcc.Version) (consumeErr error) {
		err := c.store.ReadValues(versions, func(index int, value []byte) {
			if consumeErr == nil {
				consumeErr = consume(&versions[index], value)
			}
		})
		return errors.Join(markArchiveDamage(err), consumeErr, ctx.Err())
	}
	var logged []loggedVersion
	var loggedBytes int64
	readLoggedValues := func() error {
		slices.SortFunc(logged, func(a, b loggedVersion) int { return cmp.Compare(a.position, b.position) })
		var batch []mvcc.Version
		sizeBytes := 0
		for index, next := range logged {
			batch, sizeBytes = append(batch, next.Version), sizeBytes+next.ValueSizeBytes+versionOverheadBytes
			if sizeBytes >= exportBatchBytes || index == len(logged)-1 {
				if err := readValues(batch); err != nil {
					return err
				}
				batch, sizeBytes = batch[:0], 0
			}
		}
		logged, loggedBytes = nil, 0
		return nil
	}
	err := c.visitVersions(ctx, mvcc.KeyRange{}, func(versions []mvcc.Version) error {
		stored := versions[:0]
		for _, version := range versions {
			if !isSelected(version.Key) {
				continue
			}
			if position, isInLog, err := c.store.FindLogPosition(&version); err != nil {
				return err
			} else if isInLog {
				logged, loggedBytes = append(logged, loggedVersion{version, position}), loggedBytes+int64(len(version.Key))+loggedVersionBytes
			} else {
				stored = append(stored, version)
			}
		}
		if err := readValues(stored); err != nil || loggedBytes < memoryBytes {
			return err
		}
		return readLoggedValues()
	})
	if err != nil {
		return err
	}
	return readLoggedValues()
}
