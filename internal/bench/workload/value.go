package workload

import (
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// A value describes itself. Its integers are little-endian:
//
//	checksum (4) | write ID (8) | send time in ns (8) | body
//
// The checksum is the low 32 bits of the XXH3 hash of the rest of the value.
const (
	writeIDOffset  = 4
	sendTimeOffset = 12
	// MinValueSizeBytes is the size of a value with an empty body.
	MinValueSizeBytes = 20
	// MaxValueSizeBytes truncates the distribution of object sizes.
	MaxValueSizeBytes = 1 << 20
)

// ValueHeader identifies the write that produced a value.
type ValueHeader struct {
	Checksum uint32
	WriteID  uint64
	// SendTime is measured from the run's epoch.
	SendTime time.Duration
}

func computeChecksum(content []byte) uint32 { return uint32(xxh3.Hash(content)) }

// ParseValue returns the header of value, and whether value matches its checksum.
func ParseValue(value []byte) (header ValueHeader, isIntact bool) {
	if len(value) < MinValueSizeBytes {
		return ValueHeader{}, false
	}
	header = ValueHeader{
		Checksum: binary.LittleEndian.Uint32(value),
		WriteID:  binary.LittleEndian.Uint64(value[writeIDOffset:]),
		SendTime: time.Duration(binary.LittleEndian.Uint64(value[sendTimeOffset:])),
	}
	return header, computeChecksum(value[writeIDOffset:]) == header.Checksum
}

// corpusSizeBytes is far above any compressor's block size, so that a server
// gains nothing from two values that overlap in the corpus.
const corpusSizeBytes = 16 << 20

// ValueGenerator cuts value bodies from a corpus of JSON-like text, in which
// recurring field names alternate with random field values. It is safe for
// concurrent use.
type ValueGenerator struct{ corpus []byte }

// NewValueGenerator returns a generator whose 3 KB values an LZ77 compressor
// shrinks by about compressionRatio, which is between 1 and MaxCompressionRatio.
func NewValueGenerator(seed uint64, compressionRatio float64) *ValueGenerator {
	fieldNames := []string{
		`","metadata.annotations.deployment/revision-id":"`,
		`","spec.template.containers.image.repository.ref":"`,
		`","status.conditions.lastTransitionTime.reason":"`,
		`","managedFields.manager.operation.fieldsType":"`,
	}
	const (
		fieldNameSizeBytes = 49.0
		// A compressor emits each field name once, and then a short reference to it.
		firstUseFraction   = 0.075
		referenceSizeBytes = 4.5
	)
	// Solve (random + reference) / (random + name) = compressedFraction for random.
	compressedFraction := 1/compressionRatio - firstUseFraction*(1-1/compressionRatio)
	meanRandomSizeBytes := float64(corpusSizeBytes)
	if compressedFraction < 1 {
		meanRandomSizeBytes = max(0, (fieldNameSizeBytes*compressedFraction-referenceSizeBytes)/(1-compressedFraction))
	}
	random := rand.New(rand.NewPCG(seed, corpusStream))
	randomBytes := make([]byte, 0, corpusSizeBytes)
	for len(randomBytes) < base64.StdEncoding.DecodedLen(corpusSizeBytes) {
		randomBytes = binary.LittleEndian.AppendUint64(randomBytes, random.Uint64())
	}
	corpus := base64.StdEncoding.AppendEncode(nil, randomBytes)
	for offset := 0; offset < len(corpus); {
		offset += copy(corpus[offset:], fieldNames[random.IntN(len(fieldNames))])
		offset += int(meanRandomSizeBytes*(0.5+random.Float64()) + 0.5)
	}
	return &ValueGenerator{corpus: corpus}
}

// AppendValue appends a value of sizeBytes, which is between MinValueSizeBytes
// and MaxValueSizeBytes, to buffer.
func (g *ValueGenerator) AppendValue(buffer []byte, writeID uint64, sendTime time.Duration, sizeBytes int) (_ []byte, checksum uint32) {
	offset := rand.NewPCG(writeID, corpusStream).Uint64() % (corpusSizeBytes - MaxValueSizeBytes)
	return appendValue(buffer, writeID, sendTime, g.corpus[offset:][:sizeBytes-MinValueSizeBytes])
}

func appendValue(buffer []byte, writeID uint64, sendTime time.Duration, body []byte) (_ []byte, checksum uint32) {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(slices.Grow(buffer, MinValueSizeBytes+len(body)), 0)
	buffer = binary.LittleEndian.AppendUint64(buffer, writeID)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(sendTime))
	buffer = append(buffer, body...)
	checksum = computeChecksum(buffer[start+writeIDOffset:])
	binary.LittleEndian.PutUint32(buffer[start:], checksum)
	return buffer, checksum
}
