package apply

import (
	"bytes"
	"cmp"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

// compareStepKeyBytes limits the keys that one step of a range compare visits.
// Each key also counts versionOverheadBytes.
const (
	compareStepKeyBytes  = 128 << 10
	versionOverheadBytes = 128
)

// The compares of a Txn in the log delay every later write, so their cost is limited. It counts
// only live versions, so every member reaches the limit at the same compare.
const (
	maxCompareCostBytes = 256 << 20
	// valueReadOverheadBytes is the cost of a disk read, relative to that of visiting a key.
	valueReadOverheadBytes = 32 << 10
)

// ErrComparesTooExpensive means that a Txn was rejected, because its compares passed maxCompareCostBytes.
var ErrComparesTooExpensive = errors.New("the compares of a Txn with writes read too many keys or values")

// checkCompareCost precedes each compare and each value read. One pass over the keys of
// a range is therefore possible whatever its size, as it is for a DeleteRange.
func (e *evaluator) checkCompareCost() error {
	if e.writer != nil && e.compareCostBytes > maxCompareCostBytes {
		return ErrComparesTooExpensive
	}
	return nil
}

// evaluateCompare reports whether c holds for every key that it selects. If it
// selects none, it is evaluated on a key whose fields are zero, except that a
// VALUE compare is false.
func (e *evaluator) evaluateCompare(c *compare) (bool, error) {
	if err := e.checkCompareCost(); err != nil {
		return false, err
	}
	if len(c.rangeEnd) != 0 {
		if c.target == pb.Compare_VALUE {
			return e.evaluateRangeValues(*c)
		}
		return e.evaluateRangeMetadata(*c)
	}
	version, exists, err := e.state.GetVersion(c.key)
	if err != nil {
		return false, err
	}
	if !exists {
		return c.holdsForMissingKey(), nil
	}
	return e.evaluateOnVersion(c, &version)
}

// evaluateRangeMetadata needs one walk and copies no key. It stops only at the end of a step,
// because the cost decides rejections, and must equal the cost that release 0.1.0 computes.
func (e *evaluator) evaluateRangeMetadata(c compare) (bool, error) {
	if holds, err := e.proveRangeCompare(&c); holds || err != nil {
		return holds, err
	}
	holds, isEmpty, stepBytes := true, true, 0
	err := e.state.VisitVersions(mvcc.NewKeyRange(c.key, c.rangeEnd), func(version *mvcc.Version) bool {
		holds, isEmpty = holds && c.holdsForMetadata(version), false
		sizeBytes := len(version.Key) + versionOverheadBytes
		e.compareCostBytes += int64(sizeBytes)
		if stepBytes += sizeBytes; stepBytes < compareStepKeyBytes {
			return true
		}
		stepBytes = 0
		return holds
	})
	return holds && (!isEmpty || c.holdsForMissingKey()), err
}

// evaluateRangeValues works in steps, because a visitor must not read values.
func (e *evaluator) evaluateRangeValues(c compare) (bool, error) {
	remaining := mvcc.NewKeyRange(c.key, c.rangeEnd)
	var versions []mvcc.Version
	for isFirstStep := true; ; isFirstStep = false {
		versions = versions[:0]
		stepBytes := 0
		if err := e.state.VisitVersions(remaining, func(version *mvcc.Version) bool {
			versions = append(versions, version.Clone())
			stepBytes += len(version.Key) + versionOverheadBytes
			return stepBytes < compareStepKeyBytes
		}); err != nil {
			return false, err
		}
		e.compareCostBytes += int64(stepBytes)
		if len(versions) == 0 {
			return !isFirstStep, nil
		}
		for index := range versions {
			if holds, err := e.evaluateOnVersion(&c, &versions[index]); err != nil || !holds {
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

func isEqualityTest(result pb.Compare_CompareResult) bool {
	return result == pb.Compare_EQUAL || result == pb.Compare_NOT_EQUAL
}

func (e *evaluator) evaluateOnVersion(c *compare, version *mvcc.Version) (bool, error) {
	if c.target != pb.Compare_VALUE {
		return c.holdsForMetadata(version), nil
	}
	if isEqualityTest(c.result) && version.ValueSizeBytes != len(c.value) {
		return c.result == pb.Compare_NOT_EQUAL, nil
	}
	if err := e.checkCompareCost(); err != nil {
		return false, err
	}
	e.compareCostBytes += int64(valueReadOverheadBytes + version.ValueSizeBytes)
	// Passing a copy keeps the caller's version off the heap in the other cases.
	escapingVersion := *version
	value, err := e.state.ReadValue(&escapingVersion)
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
