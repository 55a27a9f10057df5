package mvcc

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
)

const (
	packedBucketSizeBytes = 512
	// keyDigestSizeBytes makes a false match less likely than 2^-90 per lookup.
	keyDigestSizeBytes = 12
	saltSizeBytes      = 16
	cacheLineSizeBytes = 64
)

// packedCache holds key states in about 40 bytes each, whatever the size of the key, and without
// pointers for the garbage collector to trace. A salted SHA-256 digest stands for the key and selects
// its bucket. A full bucket drops its oldest records.
//
// A bucket is a sequence of records, oldest first, that ends with a zero byte. A record is its size
// (1 byte), the digest, the sequence and, for a live key, the version fields.
type packedCache struct {
	buckets    [][packedBucketSizeBytes]byte
	generation uint32
	// hashInput is the salt, and then the key of lastHash.
	hashInput []byte
	lastHash  keyHash
	buffer    []byte
	// loadedByteSum only keeps the compiler from removing loads.
	loadedByteSum byte
}

type keyDigest [keyDigestSizeBytes]byte

// keyHash identifies a key within one packedCache.
type keyHash struct {
	digest      keyDigest
	bucketIndex uint32
}

func newPackedCache(limitBytes int64, generation uint32) *packedCache {
	c := &packedCache{buckets: make([][packedBucketSizeBytes]byte, max(1, limitBytes/packedBucketSizeBytes)), generation: generation}
	c.hashInput = make([]byte, saltSizeBytes)
	rand.Read(c.hashInput)
	return c
}

// hashKey is fast for the key of the preceding call.
func (c *packedCache) hashKey(key []byte) keyHash {
	if len(key) == 0 || !bytes.Equal(key, c.hashInput[saltSizeBytes:]) {
		c.hashInput = append(c.hashInput[:saltSizeBytes], key...)
		sum := sha256.Sum256(c.hashInput)
		c.lastHash = keyHash{keyDigest(sum[:]), uint32(binary.LittleEndian.Uint64(sum[keyDigestSizeBytes:]) % uint64(len(c.buckets)))}
	}
	return c.lastHash
}

// removeRecord removes the record of hash, if there is one, and returns its fields in c.buffer.
// records is the rest of the bucket, without the terminator.
func (c *packedCache) removeRecord(hash keyHash) (records, fields []byte) {
	bucket := &c.buckets[hash.bucketIndex]
	// The processor overlaps the cache misses of these loads. Each load of the search depends on the preceding one.
	for offset := 0; offset < packedBucketSizeBytes; offset += cacheLineSizeBytes {
		c.loadedByteSum += bucket[offset]
	}
	offset := 0
	for bucket[offset] != 0 {
		end := offset + int(bucket[offset])
		if keyDigest(bucket[offset+1:]) != hash.digest {
			offset = end
			continue
		}
		c.buffer = append(c.buffer[:0], bucket[offset+1+keyDigestSizeBytes:end]...)
		fields = c.buffer
		copy(bucket[offset:], bucket[end:])
	}
	return bucket[:offset], fields
}

// takeState removes a key, and returns its state if it was cached.
func (c *packedCache) takeState(hash keyHash) (state keyState, isFound bool) {
	_, fields := c.removeRecord(hash)
	if fields == nil {
		return state, false
	}
	decoder := rowDecoder{data: fields}
	state.version.Sequence = decoder.readSequence()
	if state.isLive = len(decoder.data) > 0; state.isLive {
		decoder.readVersionFields(&state.version, c.generation)
	}
	return state, true
}

// putState adds or replaces the state of a key.
func (c *packedCache) putState(hash keyHash, state *keyState) {
	records, _ := c.removeRecord(hash)
	c.buffer = appendVarintSequence(append(append(c.buffer[:0], 0), hash.digest[:]...), state.version.Sequence)
	if state.isLive {
		c.buffer = appendVersionFields(c.buffer, &state.version)
	}
	c.buffer[0] = byte(len(c.buffer))
	c.buffer = append(c.buffer, 0)
	droppedBytes := 0
	for len(records)-droppedBytes+len(c.buffer) > packedBucketSizeBytes {
		droppedBytes += int(records[droppedBytes])
	}
	keptBytes := copy(records, records[droppedBytes:])
	copy(records[keptBytes:packedBucketSizeBytes], c.buffer)
}
