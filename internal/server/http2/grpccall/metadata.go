package grpccall

import (
	"encoding/base64"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/http2"
)

const (
	baseContentType = "application/grpc"
	// binarySuffix marks a key whose values are in base64.
	binarySuffix = "-bin"
)

// requestHeaders holds the fields of a request that gRPC itself defines.
type requestHeaders struct {
	// contentType is that of the response.
	contentType string
	encoding    string
	// timeout is zero for a call without a deadline.
	timeout time.Duration
}

// refusal is the answer to an invalid request.
type refusal struct {
	httpStatus int
	status     *status.Status
}

func newRefusal(httpStatus int, code codes.Code, format string, arguments ...any) *refusal {
	return &refusal{httpStatus, status.Newf(code, format, arguments...)}
}

// parseRequest returns nil for a valid request.
func (h *requestHeaders) parseRequest(request *http2.Request) (fieldRefusal *refusal) {
	var contentType string
	var hostCount int
	var hasTimeout, isGRPC bool
	for _, field := range request.Fields {
		var err error
		switch {
		case field.Name == "content-type":
			contentType = field.Value
		case field.Name == "grpc-encoding":
			h.encoding = field.Value
		case field.Name == "host":
			hostCount++
		case field.Name == "grpc-timeout":
			hasTimeout = true
			if h.timeout, err = parseTimeout(field.Value); err != nil {
				fieldRefusal = newRefusal(http.StatusBadRequest, codes.Internal, "malformed grpc-timeout: %v", err)
			}
		case strings.HasSuffix(field.Name, binarySuffix):
			if _, err = decodeBinaryValue(field.Value); err != nil {
				fieldRefusal = newRefusal(http.StatusBadRequest, codes.Internal, "malformed binary metadata %.64q in header %.64q: %v", field.Value, field.Name, err)
			}
		}
	}
	switch h.contentType, isGRPC = parseContentType(contentType); {
	case hostCount > 1:
		return newRefusal(http.StatusBadRequest, codes.Internal, "the request has %d host headers, and HTTP/2 allows one", hostCount)
	case !isGRPC:
		return newRefusal(http.StatusUnsupportedMediaType, codes.InvalidArgument, "invalid gRPC request content-type %.64q", contentType)
	case fieldRefusal != nil:
		return fieldRefusal
	case request.Authority == "" && hostCount == 0:
		return newRefusal(http.StatusBadRequest, codes.Internal, "no host or :authority header present")
	case request.Method != http.MethodPost:
		return newRefusal(http.StatusMethodNotAllowed, codes.Internal, "Received a HEADERS frame with :method %.64q which should be POST", request.Method)
	case hasTimeout && h.timeout == 0:
		return newRefusal(http.StatusOK, codes.DeadlineExceeded, "context deadline exceeded")
	}
	return nil
}

// parseContentType returns the content type with which to answer, also for a request that is not gRPC.
func parseContentType(requested string) (contentType string, isGRPC bool) {
	suffix, hasPrefix := strings.CutPrefix(requested, baseContentType)
	isGRPC = hasPrefix && (suffix == "" || suffix[0] == '+' || suffix[0] == ';')
	if !isGRPC || len(suffix) <= 1 {
		return baseContentType, isGRPC
	}
	return baseContentType + "+" + suffix[1:], true
}

var timeoutUnits = map[byte]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond}

// parseTimeout returns the largest Duration for a timeout that exceeds it.
func parseTimeout(text string) (time.Duration, error) {
	const maxDigitCount = 8
	if digitCount := len(text) - 1; digitCount >= 1 && digitCount <= maxDigitCount {
		count, err := strconv.ParseUint(text[:digitCount], 10, 63)
		if unit := timeoutUnits[text[digitCount]]; err == nil && unit != 0 {
			if time.Duration(count) > math.MaxInt64/unit {
				return math.MaxInt64, nil
			}
			return time.Duration(count) * unit, nil
		}
	}
	return 0, fmt.Errorf("%.64q is not 1 to %d digits and one of the units H, M, S, m, u and n", text, maxDigitCount)
}

// decodeBinaryValue accepts base64 with and without padding, as gRPC requires.
func decodeBinaryValue(text string) ([]byte, error) {
	if len(text)%4 == 0 {
		return base64.StdEncoding.DecodeString(text)
	}
	return base64.RawStdEncoding.DecodeString(text)
}

func newMetadataField(key, value string) hpack.HeaderField {
	if strings.HasSuffix(key, binarySuffix) {
		value = base64.RawStdEncoding.EncodeToString([]byte(value))
	}
	return hpack.HeaderField{Name: key, Value: value}
}

// GetMetadata returns the request's values for a lower-case key. It decodes those of a key that ends in "-bin".
func (c *Call) GetMetadata(key string) (values []string) {
	for _, field := range c.stream.GetRequest().Fields {
		if field.Name != key {
			continue
		}
		if strings.HasSuffix(key, binarySuffix) {
			decoded, _ := decodeBinaryValue(field.Value) // parseRequest has validated it.
			field.Value = string(decoded)
		}
		values = append(values, field.Value)
	}
	return values
}

// AddResponseMetadata adds a value for a lower-case key. After the first write it has no effect.
func (c *Call) AddResponseMetadata(key, value string) {
	if !c.hasSentHeaders {
		c.responseFields = append(c.responseFields, newMetadataField(key, value))
	}
}
