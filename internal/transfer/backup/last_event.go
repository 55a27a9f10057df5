package backup

import (
	"bytes"
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"levee.example/levee/internal/write/changes"
)

// maxEventSearchCount limits the segments without events that readLastEvent skips.
const maxEventSearchCount = 16

// readLastEvent returns the zero Change if the last segments of the chain that ends with last have no event.
func (r *recorder) readLastEvent(ctx context.Context, last segmentRecord) (event changes.Change, err error) {
	for index := last.Index; index >= last.ChainIndex && index > last.Index-maxEventSearchCount && event.Revision == 0 && err == nil; index-- {
		err = readSegment(ctx, r.Store, r.WorkDirectory, index, func(s *segment) error {
			return s.visitChanges(func(change changes.Change) error {
				if change.IsEvent() {
					change.Key, change.Value = append(event.Key[:0], change.Key...), append(event.Value[:0], change.Value...)
					event = change
				}
				return nil
			})
		})
	}
	if isArchiveDefect(err) {
		return changes.Change{}, nil
	}
	return event, err
}

// lacksLastEvent reports whether the cluster had another write than the archive's last. It or the archive's previous cluster is then a clone with the same IDs.
func (r *recorder) lacksLastEvent(ctx context.Context, last segmentRecord) (bool, error) {
	event, err := r.readLastEvent(ctx, last)
	if err != nil || event.Revision == 0 {
		return false, err
	}
	actual, err := r.reader.ReadKey(ctx, event.Key, event.Revision)
	switch {
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
		return false, nil
	case err != nil:
		return false, err
	case event.Kind == changes.Delete:
		return actual != nil, nil
	}
	return actual.GetModRevision() != int64(event.Revision) || !bytes.Equal(actual.GetValue(), event.Value), nil
}
