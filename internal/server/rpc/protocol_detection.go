package rpc

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// firstRequestTimeout delays a gRPC client that disables server push, and sends no call before it has the server's SETTINGS.
	firstRequestTimeout = 250 * time.Millisecond
	// httpFirstRequestTimeout replaces it for a client that has offered HTTP/1.1, and so is probably a probe.
	httpFirstRequestTimeout = handshakeTimeout / 2
)

// isHTTPClient reports whether the first request of an HTTP/2 connection is not gRPC. It appends what it reads to c.prefix.
//
// An HTTP client sends a request at once, and most gRPC clients wait for the server. grpc-go is recognized without
// a delay, because unlike HTTP clients it does not disable server push. A read error recurs in the gRPC server.
func (c *connection) isHTTPClient() bool {
	timeout := firstRequestTimeout
	if c.offersHTTP1 {
		timeout = httpFirstRequestTimeout
	}
	deadline := time.Now().Add(timeout)
	_ = c.SetReadDeadline(deadline)
	consumed := bytes.NewBuffer(c.prefix)
	defer func() {
		c.prefix, c.isProtocolAssumed = consumed.Bytes(), time.Until(deadline) <= 0
		_ = c.SetReadDeadline(time.Time{})
	}()
	input := io.TeeReader(io.LimitReader(c.Conn, 2*maxHeaderBytes), consumed)
	if _, err := io.CopyN(io.Discard, input, int64(len(http2.ClientPreface)-len(c.prefix))); err != nil {
		return false
	}
	framer := http2.NewFramer(nil, input)
	framer.SetMaxReadFrameSize(maxHeaderBytes)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(4<<10, nil), maxHeaderBytes
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return false
		}
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if _, mentionsPush := frame.Value(http2.SettingEnablePush); !mentionsPush {
				return false
			}
		case *http2.MetaHeadersFrame:
			return !isGRPCRequest(frame.Fields)
		}
	}
}

func isGRPCRequest(fields []hpack.HeaderField) bool {
	return slices.ContainsFunc(fields, func(field hpack.HeaderField) bool {
		return field.Name == "content-type" && strings.HasPrefix(field.Value, "application/grpc")
	})
}
