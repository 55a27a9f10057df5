package authenticate

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"
	"unsafe"
)

const (
	// bucketEntryCount makes a full bucket unlikely while the table is at most half full. It is a power of two, so append allocates no more.
	bucketEntryCount = 64
	entryBytes       = int64(unsafe.Sizeof(extensionEntry{}))
	bucketBytes      = int64(unsafe.Sizeof([]extensionEntry{}))
)

// tokenID is the start of a token's digest. It only selects an expiry time: the token's signature is still verified.
type tokenID [16]byte

type extensionEntry struct {
	id                    tokenID
	expiryUnixNanoseconds int64
	// sequence is extensionTable.lastSequence at the entry's last change.
	sequence uint64
}

// extensionTable has the latest expiry time of each extended token of the cluster. It is safe for concurrent use.
// A full bucket replaces its earliest expiry time by a later one, so members never send each other a dropped entry forever.
type extensionTable struct {
	mutex        sync.Mutex
	buckets      [][]extensionEntry
	lastSequence uint64
	sizeBytes    int64
}

func newExtensionTable(maxBytes int64) *extensionTable {
	bucketCount := max(1, maxBytes/(bucketBytes+bucketEntryCount*entryBytes))
	return &extensionTable{buckets: make([][]extensionEntry, bucketCount), sizeBytes: bucketCount * bucketBytes}
}

// findEntryLocked returns the index -1 if the bucket lacks id.
func (t *extensionTable) findEntryLocked(id tokenID) (bucket *[]extensionEntry, index int) {
	bucket = &t.buckets[binary.LittleEndian.Uint64(id[:])%uint64(len(t.buckets))]
	return bucket, slices.IndexFunc(*bucket, func(entry extensionEntry) bool { return entry.id == id })
}

// getExpiryTime returns the zero Time for a token without an extension.
func (t *extensionTable) getExpiryTime(id tokenID) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if bucket, index := t.findEntryLocked(id); index >= 0 {
		return time.Unix(0, (*bucket)[index].expiryUnixNanoseconds)
	}
	return time.Time{}
}

// extendToken never shortens the validity of the token id.
func (t *extensionTable) extendToken(id tokenID, expiryTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bucket, index := t.findEntryLocked(id)
	if index < 0 {
		index = t.selectReplaceableEntryLocked(bucket)
	}
	if entry := &(*bucket)[index]; entry.expiryUnixNanoseconds < expiryTime.UnixNano() {
		t.lastSequence++
		*entry = extensionEntry{id: id, expiryUnixNanoseconds: expiryTime.UnixNano(), sequence: t.lastSequence}
	}
}

// selectReplaceableEntryLocked adds an empty entry, unless one has expired or bucket is full.
func (t *extensionTable) selectReplaceableEntryLocked(bucket *[]extensionEntry) (index int) {
	entries := *bucket
	for candidate, entry := range entries {
		if entry.expiryUnixNanoseconds < entries[index].expiryUnixNanoseconds {
			index = candidate
		}
	}
	if len(entries) == bucketEntryCount || len(entries) > 0 && entries[index].expiryUnixNanoseconds <= time.Now().UnixNano() {
		return index
	}
	*bucket = append(*bucket, extensionEntry{})
	t.sizeBytes += int64(cap(*bucket)-cap(entries)) * entryBytes
	return len(entries)
}

// listChanges returns the first maxCount valid entries that have changed since afterSequence, and the argument of the next call.
func (t *extensionTable) listChanges(afterSequence uint64, maxCount int) (changes []extensionEntry, throughSequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if throughSequence = t.lastSequence; afterSequence >= throughSequence {
		return nil, throughSequence
	}
	truncateChanges := func() {
		if len(changes) > maxCount {
			slices.SortFunc(changes, func(a, b extensionEntry) int { return cmp.Compare(a.sequence, b.sequence) })
			changes, throughSequence = changes[:maxCount], changes[maxCount-1].sequence
		}
	}
	now := time.Now().UnixNano()
	for _, bucket := range t.buckets {
		for _, entry := range bucket {
			if entry.sequence > afterSequence && entry.sequence <= throughSequence && entry.expiryUnixNanoseconds > now {
				changes = append(changes, entry)
			}
		}
		if len(changes) > 2*maxCount {
			truncateChanges()
		}
	}
	truncateChanges()
	return changes, throughSequence
}

func (t *extensionTable) getSizeBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sizeBytes
}
