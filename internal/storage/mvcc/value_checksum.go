package mvcc

import (
	"fmt"

	"levee.example/levee/internal/base/version"
)

// A value's own checksum covers neither its key nor its position, so a stale block of the log can hold
// another intact value at the same offset. The row of a version therefore repeats the checksum.

func (w *Writer) canStoreChecksums() bool { return w.state.format >= version.Format3 }

// needsVerifiedLogRead reports whether only the checksum of the whole log entry identifies the value of v in the log.
// The value store, whose records have their keys, is then the cheaper source.
func needsVerifiedLogRead(v Version) bool { return v.hasLoggedValue() && v.address.checksum == 0 }

// verifyLoggedValue returns ErrCorrupt unless encoded is intact and has the checksum of address, if that has one.
func verifyLoggedValue(encoded []byte, address *valueAddress) error {
	if err := verifyRowChecksum(encoded, address); err != nil {
		return err
	}
	return verifyEncodedValue(encoded)
}

// verifyRowChecksum returns ErrCorrupt if address has a checksum, and encoded starts with another one.
func verifyRowChecksum(encoded []byte, address *valueAddress) error {
	if stored := GetEncodedValueChecksum(encoded); address.checksum != 0 && stored != address.checksum {
		return fmt.Errorf("%w: value has checksum %08x, but its index row has %08x", ErrCorrupt, stored, address.checksum)
	}
	return nil
}
