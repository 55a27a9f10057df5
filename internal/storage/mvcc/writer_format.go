package mvcc

import (
	"strconv"

	"levee.example/levee/internal/base/version"
)

// GetFormat returns the cluster format version at the last Commit. It takes no lock.
func (s *Store) GetFormat() version.Format { return s.engine.Load().published.Load().format }

// GetFormat returns the cluster format version, including an uncommitted UpgradeFormat.
func (w *Writer) GetFormat() version.Format { return w.state.format }

// UpgradeFormat raises the cluster format version, and does nothing if format is not above it. Every member
// calls it at the same entry. From the Commit on, a build that does not support format refuses the store.
func (w *Writer) UpgradeFormat(format version.Format) error {
	if w.err != nil || format <= w.state.format {
		return w.err
	}
	w.state.format = format
	w.hashRevisions()
	// As a record, the row reaches the index in the same batch as the state row.
	w.records[formatRowKey] = encodeFormatRow(format)
	return nil
}

func encodeFormatRow(format version.Format) []byte {
	return strconv.AppendUint(nil, uint64(format), 10)
}

// decodeFormatRow returns an unsupported format for a malformed rowValue.
func decodeFormatRow(rowValue []byte) version.Format {
	format, _ := strconv.ParseUint(string(rowValue), 10, 32)
	return version.Format(format)
}
