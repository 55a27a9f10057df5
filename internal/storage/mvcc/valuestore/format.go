package valuestore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sort"
)

// ErrCorrupt means that a file of the value store is missing, truncated or fails its checksum.
var ErrCorrupt = errors.New("value store is corrupt")

// ErrUnknownVersion means that a file is of a newer release, or that its version field, which no checksum covers, is damaged.
var ErrUnknownVersion = errors.New("unknown value store format version")

const (
	runFileVersion = 1
	runMagic       = "LVVR"
	manifestMagic  = "LVVM"
	// A file header is the magic and the format version.
	fileHeaderSizeBytes = 8

	// A block header is a CRC-32C of the rest of the block, the block's size and its kind.
	blockHeaderSizeBytes = 9
	// targetBlockSizeBytes is the cost of reading one value, and sets the size of the tree.
	targetBlockSizeBytes = 8 << 10

	blockKindRecords byte = 0
	blockKindNode    byte = 1

	versionIDSizeBytes = 12
	// A node entry is the child's offset and size, then a VersionID and a key.
	nodeEntryHeaderSizeBytes = 8 + 4 + versionIDSizeBytes
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// VersionID identifies one version among all keys. Later versions compare higher, bytewise.
type VersionID [versionIDSizeBytes]byte

// Compare returns -1, 0 or +1 if id is before, equal to or after other.
func (id *VersionID) Compare(other *VersionID) int {
	if high, otherHigh := binary.BigEndian.Uint64(id[:]), binary.BigEndian.Uint64(other[:]); high != otherHigh {
		return cmp.Compare(high, otherHigh)
	}
	return bytes.Compare(id[:], other[:])
}

// RecordKey names a value. Records are ordered by ascending Key, then by descending ID.
type RecordKey struct {
	Key []byte
	ID  VersionID
}

func (k *RecordKey) compareKey(other *RecordKey) int {
	if order := bytes.Compare(k.Key, other.Key); order != 0 {
		return order
	}
	return other.ID.Compare(&k.ID)
}

func (k *RecordKey) cloneKey() RecordKey { return RecordKey{Key: bytes.Clone(k.Key), ID: k.ID} }

// newLowestKey returns the RecordKey that no record precedes.
func newLowestKey() RecordKey {
	return RecordKey{ID: VersionID(bytes.Repeat([]byte{0xff}, versionIDSizeBytes))}
}

type record struct {
	RecordKey
	value []byte
}

func appendRecord(buffer []byte, r *record) []byte {
	return append(appendRecordPrefix(buffer, &r.RecordKey, len(r.value)), r.value...)
}

// appendRecordPrefix appends the bytes of a record that precede its value.
func appendRecordPrefix(buffer []byte, key *RecordKey, valueSizeBytes int) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(key.Key)))
	buffer = binary.AppendUvarint(buffer, uint64(valueSizeBytes))
	return append(append(buffer, key.ID[:]...), key.Key...)
}

// decodeRecord fills r from the start of data, which it aliases, and returns the remaining bytes.
// data must come from a block with a verified checksum.
func decodeRecord(data []byte, r *record) []byte {
	keySize, valueSize, data := decodeRecordHeader(data, &r.ID)
	r.Key, data = data[:keySize], data[keySize:]
	r.value = data[:valueSize]
	return data[valueSize:]
}

// decodeRecordHeader is the part of decodeRecord that precedes the key.
func decodeRecordHeader(data []byte, id *VersionID) (keySize, valueSize int, remaining []byte) {
	encodedKeySize, count := binary.Uvarint(data)
	data = data[count:]
	encodedValueSize, count := binary.Uvarint(data)
	*id = VersionID(data[count:])
	return int(encodedKeySize), int(encodedValueSize), data[count+versionIDSizeBytes:]
}

// blockHandle is the byte interval of a block in its file, header included.
type blockHandle struct {
	Offset    int64
	SizeBytes uint32
}

func (h blockHandle) getEndOffset() int64 { return h.Offset + int64(h.SizeBytes) }

// sealBlock fills in the header that precedes the payload in block.
func sealBlock(block []byte, kind byte, checksumMask uint32) {
	binary.LittleEndian.PutUint32(block, startBlock(block, uint32(len(block)), kind)^checksumMask)
}

// startBlock fills in the header at the start of prefix, except for the checksum. It returns the checksum so far.
func startBlock(prefix []byte, sizeBytes uint32, kind byte) uint32 {
	binary.LittleEndian.PutUint32(prefix[4:], sizeBytes)
	prefix[8] = kind
	return crc32.Checksum(prefix[4:], castagnoliTable)
}

// getBlockSize returns the unverified size in a block header.
func getBlockSize(header []byte) uint32 { return binary.LittleEndian.Uint32(header[4:]) }

func getBlockKind(header []byte) byte { return header[8] }

// verifyBlock checks the checksum of block and returns its kind and payload.
func verifyBlock(block []byte, checksumMask uint32) (kind byte, payload []byte, err error) {
	if len(block) < blockHeaderSizeBytes || binary.LittleEndian.Uint32(block)^checksumMask != crc32.Checksum(block[4:], castagnoliTable) {
		return 0, nil, fmt.Errorf("%w: checksum mismatch in a block of %d bytes", ErrCorrupt, len(block))
	}
	return getBlockKind(block), block[blockHeaderSizeBytes:], nil
}

func appendFileHeader(buffer []byte, magic string, version uint32) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, magic...), version)
}

func decodeFileHeader(data []byte, magic string, maxVersion uint32) (version uint32, err error) {
	if len(data) < fileHeaderSizeBytes || string(data[:len(magic)]) != magic {
		return 0, fmt.Errorf("%w: file does not start with %q", ErrCorrupt, magic)
	}
	if version = binary.LittleEndian.Uint32(data[len(magic):]); version == 0 || version > maxVersion {
		return 0, fmt.Errorf("%w %d: this build reads at most version %d", ErrUnknownVersion, version, maxVersion)
	}
	return version, nil
}

// verifyRunHeader takes an unknown version for damage. It is for a file whose archive has a supported format.
func verifyRunHeader(data []byte) error {
	_, err := decodeFileHeader(data, runMagic, runFileVersion)
	if errors.Is(err, ErrUnknownVersion) {
		return fmt.Errorf("%w: %s", ErrCorrupt, err.Error())
	}
	return err
}

// node is the payload of a tree node: the entries, the start offset of each entry, the end
// offset of the last one, and the entry count. An entry's key is at or before the child's first
// record, and after the last record of the preceding child.
type node []byte

func (n node) getEntryCount() int { return int(binary.LittleEndian.Uint32(n[len(n)-4:])) }

func (n node) getEntry(index int) []byte {
	offsets := n[len(n)-4*(n.getEntryCount()+2-index):]
	return n[binary.LittleEndian.Uint32(offsets):binary.LittleEndian.Uint32(offsets[4:])]
}

func (n node) getChild(index int) blockHandle {
	entry := n.getEntry(index)
	return blockHandle{Offset: int64(binary.LittleEndian.Uint64(entry)), SizeBytes: binary.LittleEndian.Uint32(entry[8:])}
}

func (n node) getID(index int) VersionID { return VersionID(n.getEntry(index)[12:]) }

// findChildByKey returns the last entry at or before key, or -1 if there is none.
func (n node) findChildByKey(key *RecordKey) int {
	return sort.Search(n.getEntryCount(), func(index int) bool { return n.isEntryAfter(index, key) }) - 1
}

// findChildNear is findChildByKey that first tries previousIndex and its successor, where the next key of a scan is.
func (n node) findChildNear(key *RecordKey, previousIndex int) int {
	if previousIndex >= 0 && !n.isEntryAfter(previousIndex, key) {
		for index := previousIndex; index <= previousIndex+1; index++ {
			if index == n.getEntryCount()-1 || n.isEntryAfter(index+1, key) {
				return index
			}
		}
	}
	return n.findChildByKey(key)
}

func (n node) isEntryAfter(index int, key *RecordKey) bool {
	entry := n.getEntry(index)
	separator := RecordKey{Key: entry[nodeEntryHeaderSizeBytes:], ID: VersionID(entry[12:])}
	return separator.compareKey(key) > 0
}

// findChildByOffset returns the first entry that ends after offset, or else the last entry.
// A node follows all its descendants in the file, so this works on every level.
func (n node) findChildByOffset(offset int64) int {
	return sort.Search(n.getEntryCount()-1, func(index int) bool { return n.getChild(index).getEndOffset() > offset })
}
