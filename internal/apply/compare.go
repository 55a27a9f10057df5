package apply

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/mvcc"
)

// compareStepKeyBytes limits the keys that one step of a range compare visits.
// Each key also counts versionOverheadBytes.
const (
	compareStepKeyBytes  = 128 << 10
	versionOverheadBytes = 128
)

// evaluateCompare reports whether c holds for every key that it selects. If it
// selects none, it is evaluated on a key whose fields are zero, except that a
// VALUE compare is false.
func evaluateCompare(state view, c *compare) (bool, error) {
	if len(c.rangeEnd) != 0 {
		return evaluateRangeCompare(state, *c)
	}
	version, exists, err := state.GetVersion(c.key)
	if err != nil {
		return false, err
	}
	if !exists {
		return c.holdsForMissingKey(), nil
	}
	return c.holdsForVersion(state, &version)
}

// evaluateRangeCompare works in steps, because a visitor must not read values,
// and outside the log it must not hold the store for long.
func evaluateRangeCompare(state view, c compare) (bool, error) {
	remaining := mvcc.NewKeyRange(c.key, c.rangeEnd)
	var versions []mvcc.Version
	for isFirstStep := true; ; isFirstStep = false {
		versions = versions[:0]
		stepBytes := 0
		if err := state.VisitVersions(remaining, func(version *mvcc.Version) bool {
			versions = append(versions, version.Clone())
			stepBytes += len(version.Key) + versionOverheadBytes
			return stepBytes < compareStepKeyBytes
		}); err != nil {
			return false, err
		}
		if len(versions) == 0 {
			return !isFirstStep || c.holdsForMissingKey(), nil
		}
		for index := range versions {
			if holds, err := c.holdsForVersion(state, &versions[index]); err != nil || !holds {
				return false, err
			}
		}
		if stepBytes < compareStepKeyBytes {
			return true, nil
		}
		remaining.Start = mvcc.GetSuccessorKey(versions[len(versions)-1].Key)
	}
}

func (c *compare) holdsForMissingKey() bool {
	return c.target != pb.Compare_VALUE && c.holdsForMetadata(&mvcc.Version{})
}

func (c *compare) holdsForVersion(state view, version *mvcc.Version) (bool, error) {
	if c.target != pb.Compare_VALUE {
		return c.holdsForMetadata(version), nil
	}
	isEqualityTest := c.result == pb.Compare_EQUAL || c.result == pb.Compare_NOT_EQUAL
	if isEqualityTest && version.ValueSizeBytes != len(c.value) {
		return c.result == pb.Compare_NOT_EQUAL, nil
	}
	// Passing a copy keeps the caller's version off the heap in the other cases.
	escapingVersion := *version
	value, err := state.ReadValue(&escapingVersion)
	return c.holdsForOrder(bytes.Compare(value, c.value)), err
}

// holdsForMetadata treats an unknown target as equal to its operand, as etcd does.
func (c *compare) holdsForMetadata(version *mvcc.Version) bool {
	actual := c.number
	switch c.target {
	case pb.Compare_VERSION:
		actual = version.VersionNumber
	case pb.Compare_CREATE:
		actual = int64(version.CreateRevision)
	case pb.Compare_MOD:
		actual = int64(version.Sequence.Revision)
	case pb.Compare_LEASE:
		actual = int64(version.Lease)
	}
	return c.holdsForOrder(cmp.Compare(actual, c.number))
}

// holdsForOrder treats an unknown result as always true, as etcd does.
func (c *compare) holdsForOrder(order int) bool {
	switch c.result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	default:
		return true
	}
}
