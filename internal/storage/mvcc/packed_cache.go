package mvcc

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
)

const (
	packedBucketSizeBytes = 512
	// keyDigestSizeBytes makes a false match less likely than 2^-120 per lookup.
	keyDigestSizeBytes = 16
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
	salt       [16]byte
	buffer     []byte
}

type keyDigest [keyDigestSizeBytes]byte

func newPackedCache(limitBytes int64, generation uint32) *packedCache {
	c := &packedCache{buckets: make([][packedBucketSizeBytes]byte, max(1, limitBytes/packedBucketSizeBytes)), generation: generation}
	rand.Read(c.salt[:])
	return c
}

// removeRecord removes the record of key, if there is one, and returns its fields in c.buffer.
// records is the rest of the bucket of key, without the terminator.
func (c *packedCache) removeRecord(key string) (digest keyDigest, records, fields []byte) {
	c.buffer = append(append(c.buffer[:0], c.salt[:]...), key...)
	sum := sha256.Sum256(c.buffer)
	digest = keyDigest(sum[:])
	bucket := &c.buckets[binary.LittleEndian.Uint64(sum[keyDigestSizeBytes:])%uint64(len(c.buckets))]
	offset := 0
	for bucket[offset] != 0 {
		end := offset + int(bucket[offset])
		if keyDigest(bucket[offset+1:]) != digest {
			offset = end
			continue
		}
		c.buffer = append(c.buffer[:0], bucket[offset+1+keyDigestSizeBytes:end]...)
		fields = c.buffer
		copy(bucket[offset:], bucket[end:])
	}
	return digest, bucket[:offset], fields
}

// takeState removes key, and returns its state if it was cached.
func (c *packedCache) takeState(key string) (state keyState, isFound bool) {
	_, _, fields := c.removeRecord(key)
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

// putState adds or replaces the state of key.
func (c *packedCache) putState(key string, state *keyState) {
	digest, records, _ := c.removeRecord(key)
	c.buffer = appendVarintSequence(append(append(c.buffer[:0], 0), digest[:]...), state.version.Sequence)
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
