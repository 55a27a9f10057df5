package migration

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	errSecondHolder = errors.New("a lock has two holders")
	errFalseState   = errors.New("a read has returned a state that the source never had")
	errStaleRead    = errors.New("a linearizable read is stale")
)

// clientRecord is what the clients have been told in one migration.
type clientRecord struct {
	// The indexes of these maps are revisions.
	acknowledged, watched map[int64][]change
	holds                 []lockHold
	reads                 []prefixRead
}

// lockHold is the interval in which a client had a lock, and an acknowledged grant or renewal of its lease that was younger than the TTL.
type lockHold struct {
	key, clientName    string
	startTime, endTime time.Time
}

// prefixRead is the result of a read of workloadPrefix.
type prefixRead struct {
	endpoint string
	// minRevision was committed before a linearizable read began. It is zero for a serializable one.
	revision, minRevision int64
	valueHashes           map[string]uint64
}

func (r clientRecord) checkPromises() error {
	return errors.Join(checkWrites(r.acknowledged, r.watched), r.checkHolds(), r.checkReadRevisions(), r.checkReadStates())
}

func (r clientRecord) checkHolds() error {
	for index, first := range r.holds {
		for _, second := range r.holds[index+1:] {
			if first.key == second.key && first.startTime.Before(second.endTime) && second.startTime.Before(first.endTime) {
				return fmt.Errorf("%w: %s and %s", errSecondHolder, first, second)
			}
		}
	}
	return nil
}

func (h lockHold) String() string {
	return fmt.Sprintf("%s by client %s from %s to %s", h.key, h.clientName, h.startTime.Format(time.StampMilli), h.endTime.Format(time.StampMilli))
}

func (r clientRecord) checkReadRevisions() error {
	for _, read := range r.reads {
		if read.revision < read.minRevision {
			return fmt.Errorf("%w: %s has answered with revision %d, expected %d or later", errStaleRead, read.endpoint, read.revision, read.minRevision)
		}
	}
	return nil
}

func (r clientRecord) checkReadStates() error {
	for _, read := range r.reads {
		if expected := replayEvents(r.watched, read.revision); !maps.Equal(expected, read.valueHashes) {
			return fmt.Errorf("%w: the %d keys of %s at revision %d differ from the %d expected ones", errFalseState, len(read.valueHashes), read.endpoint, read.revision, len(expected))
		}
	}
	return nil
}

// requireDetectionOfDefects plants each kind of defect in a copy of r, which must be correct.
func (r clientRecord) requireDetectionOfDefects(t *testing.T) {
	for expected, plantDefect := range map[error]func(*clientRecord){
		errLostWrite: func(defective *clientRecord) {
			defective.watched = maps.Clone(r.watched)
			delete(defective.watched, slices.Max(slices.Collect(maps.Keys(r.acknowledged))))
		},
		errSecondHolder: func(defective *clientRecord) {
			hold := r.holds[0]
			hold.startTime, hold.endTime = hold.endTime.Add(-time.Nanosecond), hold.endTime.Add(time.Second)
			defective.holds = append(slices.Clip(r.holds), hold)
		},
		errFalseState: func(defective *clientRecord) {
			read := r.reads[0]
			read.valueHashes = maps.Clone(read.valueHashes)
			read.valueHashes[renewedKey]++
			defective.reads = []prefixRead{read}
		},
		errStaleRead: func(defective *clientRecord) {
			read := r.reads[0]
			read.minRevision = read.revision + 1
			defective.reads = []prefixRead{read}
		},
	} {
		defective := clientRecord{acknowledged: r.acknowledged, watched: r.watched}
		plantDefect(&defective)
		require.ErrorIs(t, defective.checkPromises(), expected)
	}
}
