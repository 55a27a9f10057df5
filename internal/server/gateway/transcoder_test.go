package gateway

import (
	"bytes"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fillMessage sets random fields, with sizes on both sides of maxDecodedBytes and base64BlockBytes.
func fillMessage(random *rand.Rand, message protoreflect.Message, remainingDepth int) protoreflect.Message {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case remainingDepth == 0 || random.IntN(4) == 0:
		case field.IsList():
			for range random.IntN(4) {
				message.Mutable(field).List().Append(generateValue(random, message, field, remainingDepth))
			}
		default:
			message.Set(field, generateValue(random, message, field, remainingDepth))
		}
	}
	return message
}

func generateValue(random *rand.Rand, parent protoreflect.Message, field protoreflect.FieldDescriptor, remainingDepth int) protoreflect.Value {
	if field.Kind() == protoreflect.MessageKind {
		return protoreflect.ValueOf(fillMessage(random, newChildMessage(parent, field), remainingDepth-1))
	}
	number := random.Uint64() >> random.IntN(65)
	data := make([]byte, []int{0, 0, maxDecodedBytes - 1, base64BlockBytes - 1, 3 * base64BlockBytes}[random.IntN(5)]+random.IntN(3))
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(data)
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.BoolKind: number%2 == 0, protoreflect.EnumKind: protoreflect.EnumNumber(number % 5), protoreflect.Int64Kind: int64(number),
		protoreflect.Uint64Kind: number, protoreflect.Uint32Kind: uint32(number), protoreflect.BytesKind: data,
		protoreflect.StringKind: strings.Repeat("\"é\n世\U0001F600", len(data)/8),
	}[field.Kind()])
}

func TestTranscoderMatchesProtojsonForEveryResponseType(t *testing.T) {
	t.Parallel()
	for _, descriptor := range listMethodDescriptors() {
		for seed := range uint64(25) {
			messageType := getResponseType(descriptor)
			message := fillMessage(rand.New(rand.NewPCG(seed, 0)), messageType.New(), 6).Interface()
			encoded, err := proto.Marshal(message)
			require.NoError(t, err)
			// Field 100 is unknown, as a varint and with a length.
			encoded = append(encoded, "\xa0\x06\x01\xa2\x06\x01x"...)
			var output strings.Builder
			require.NoError(t, transcodeMessage(&output, iotest.HalfReader(bytes.NewReader(encoded)), len(encoded), messageType, "", ""))
			require.JSONEq(t, protojson.MarshalOptions{UseProtoNames: true}.Format(message), output.String(), "%s seed=%d", descriptor.Name(), seed)
			require.Error(t, transcodeMessage(io.Discard, bytes.NewReader(encoded[:len(encoded)/2]), len(encoded), messageType, "", ""))
		}
	}
}

func TestScannerFindsTheEndOfAnObjectAtEverySplit(t *testing.T) {
	t.Parallel()
	const object = `{"a": "}\"]\\", "b": [{"{": []}, 1]}`
	for splitIndex := 1; splitIndex < len(object); splitIndex++ {
		var scanner objectScanner
		_, isComplete := scanner.scanInput([]byte(object[:splitIndex]))
		require.False(t, isComplete)
		sizeBytes, isComplete := scanner.scanInput([]byte(object[splitIndex:] + "{}"))
		require.True(t, isComplete)
		require.Equal(t, len(object)-splitIndex, sizeBytes)
		require.Equal(t, 4, scanner.structure.Depth)
	}
}
