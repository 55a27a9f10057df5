package mvcc

import "bytes"

// ReadValue is ReadValues for one version. The caller owns the result.
func (s *Store) ReadValue(version *Version) (value []byte, err error) {
	err = s.ReadValues([]Version{*version}, func(_ int, read []byte) { value = retainLastValue(read) })
	return value, err
}

// retainLastValue makes the last value of a read outlive it. A buffer that is too large for the pool needs no copy.
func retainLastValue(value []byte) []byte {
	if len(value) > maxPooledReaderBytes {
		return value
	}
	return bytes.Clone(value)
}
