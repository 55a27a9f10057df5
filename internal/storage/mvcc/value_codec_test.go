package mvcc

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateRepetitiveValue mixes literals with copies whose distances are near the limits of MinLZ's tags.
func generateRepetitiveValue(random *rand.Rand, sizeBytes int) []byte {
	value := make([]byte, 0, sizeBytes+1<<12)
	maxLiteralBytes, maxCopyBytes := 1<<random.IntN(12), 4<<random.IntN(9)
	for len(value) < sizeBytes {
		for range 1 + random.IntN(maxLiteralBytes) {
			value = append(value, byte(random.Uint32()))
		}
		distance := []int{1, 64, 1024, 65536, 65599, 2 << 20, 2<<20 + 65535, random.IntN(len(value))}[random.IntN(8)] + random.IntN(5) - 2
		for count := random.IntN(maxCopyBytes); count > 0 && distance > 0 && distance <= len(value); count-- {
			value = append(value, value[len(value)-distance])
		}
	}
	return value[:sizeBytes]
}

// The guard bytes show that the encoder stays inside the capacity of its buffer.
func TestRepetitiveValuesSurviveEncoding(t *testing.T) {
	random, guard := rand.New(rand.NewPCG(1, 2)), bytes.Repeat([]byte{0xa5}, 128)
	var scratch []byte
	for range 1000 {
		sizeBytes := 120 + random.IntN(16<<random.IntN(11))
		if random.IntN(200) == 0 {
			sizeBytes = 1<<(10+random.IntN(14)) + random.IntN(9) - 4
		}
		value, capacity := generateRepetitiveValue(random, sizeBytes), GetMaxEncodedValueSizeBytes(sizeBytes)
		buffer := append(make([]byte, capacity), guard...)
		encoded := EncodeValue(buffer[:0:capacity], value)
		require.Equal(t, guard, buffer[capacity:])
		decoded, err := decodeValue(encoded, sizeBytes, &scratch)
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, decoded))
	}
}
