package grpccall

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/url"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"

	"levee.example/levee/internal/server/http2"
)

func compressWithGzip(data []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(data)
	_ = writer.Close()
	return compressed.Bytes()
}

// FuzzRequestHeaders checks that accepted fields have gRPC's syntax, and that a refusal is short.
func FuzzRequestHeaders(f *testing.F) {
	f.Add("application/grpc+proto", "99999999H", "data-bin", "YQ")
	f.Add("application/grpc", "1n", "host", "")
	timeoutPattern := regexp.MustCompile(`^[0-9]{1,8}[HMSmun]$`)
	f.Fuzz(func(t *testing.T, contentType, timeout, name, value string) {
		var headers requestHeaders
		fields := []hpack.HeaderField{{Name: name, Value: value}, {Name: "content-type", Value: contentType}, {Name: "grpc-timeout", Value: timeout}}
		if refusal := headers.parseRequest(&http2.Request{Method: "POST", Authority: "test", Fields: fields}); refusal != nil {
			require.Error(t, refusal.status.Err())
			require.Less(t, len(refusal.status.Message()), 1500)
			return
		}
		require.Regexp(t, timeoutPattern, timeout)
		require.Greater(t, headers.timeout, time.Duration(0))
		require.Contains(t, contentType, baseContentType)
	})
}

// FuzzMessage checks the limit of a message, and compares its decompression with the standard library's.
func FuzzMessage(f *testing.F) {
	const limitBytes = 64 << 10
	compressed := compressWithGzip([]byte("request request"))
	f.Add(append([]byte{compressedFlag, 0, 0, 0, byte(len(compressed))}, compressed...))
	f.Fuzz(func(t *testing.T, input []byte) {
		var prefix [MessagePrefixBytes]byte
		body := GzipMessage(input[copy(prefix[:], input):])
		if header, err := parseMessagePrefix(prefix, "gzip", limitBytes); err == nil {
			require.LessOrEqual(t, header.SizeBytes, limitBytes)
			require.Equal(t, prefix[1:], AppendMessagePrefix(nil, header.SizeBytes)[1:])
		}
		sizeBytes, err := body.GetDecodedBytes(limitBytes)
		require.LessOrEqual(t, sizeBytes, limitBytes)
		if actual := make([]byte, sizeBytes); err == nil && body.DecodeInto(actual) == nil {
			reader, err := gzip.NewReader(bytes.NewReader(body))
			require.NoError(t, err)
			expected, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func FuzzStatusMessage(f *testing.F) {
	f.Add(" 100% \r\n\xff ü")
	f.Fuzz(func(t *testing.T, message string) {
		encoded := encodeStatusMessage(message)
		require.True(t, httpguts.ValidHeaderFieldValue(encoded))
		decoded, err := url.PathUnescape(encoded)
		require.NoError(t, err)
		require.Equal(t, string([]rune(message)), decoded)
	})
}
