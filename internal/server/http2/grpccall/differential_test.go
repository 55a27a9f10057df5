package grpccall

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	frames "golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"levee.example/levee/internal/server/http2/http2test"
)

type callScenario struct {
	methodName   string
	requests     [][]byte
	metadata     []string
	options      []grpc.CallOption
	expectedCode codes.Code
}

// callOutcome is everything that a client observes.
type callOutcome struct {
	header, trailer   metadata.MD
	responseChecksums []uint32
	code              codes.Code
	message, details  string
}

func runScenario(t *testing.T, client *grpc.ClientConn, scenario callScenario) (outcome callOutcome) {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), scenario.metadata...), 5*time.Hour)
	defer cancel()
	defer time.AfterFunc(http2test.Timeout, cancel).Stop()
	stream, err := client.NewStream(ctx, bidirectional, "/test/"+scenario.methodName, scenario.options...)
	require.NoError(t, err)
	go func() {
		// RecvMsg reports each failure.
		for _, request := range scenario.requests {
			_ = stream.SendMsg(&request)
		}
		_ = stream.CloseSend()
	}()
	var response []byte
	for err = stream.RecvMsg(&response); err == nil; err = stream.RecvMsg(&response) {
		outcome.responseChecksums = append(outcome.responseChecksums, crc32.ChecksumIEEE(response))
	}
	if result := status.Convert(err); !errors.Is(err, io.EOF) {
		outcome.code, outcome.message, outcome.details = result.Code(), result.Message(), fmt.Sprint(result.Details())
	}
	outcome.header, _ = stream.Header()
	outcome.trailer = stream.Trailer()
	return outcome
}

func TestClientObservesTheSameAsWithGRPCGo(t *testing.T) {
	newRequests := func(text string) [][]byte { return [][]byte{[]byte(text)} }
	var mixedRequests [][]byte
	for index, sizeBytes := range []int{0, 1, 4090, 4091, 4092, 16379, 16384, 0, 65535, 300000, maxRequestBytes, 7} {
		mixedRequests = append(mixedRequests, newRandomBytes(byte(index), sizeBytes))
	}
	gzipOptions := []grpc.CallOption{grpc.UseCompressor("gzip")}
	scenarios := map[string]callScenario{
		"unary":           {methodName: "Echo", requests: newRequests("value")},
		"empty message":   {methodName: "Echo", requests: newRequests("")},
		"no message":      {methodName: "Echo"},
		"mixed sizes":     {methodName: "EchoAll", requests: mixedRequests},
		"many messages":   {methodName: "EchoAll", requests: slices.Repeat(newRequests("renewal"), 2000)},
		"gzip requests":   {methodName: "EchoAll", requests: mixedRequests[:10], options: gzipOptions},
		"content subtype": {methodName: "Echo", requests: newRequests("value"), options: []grpc.CallOption{grpc.CallContentSubtype("proto")}},
		"list":            {methodName: "List", requests: newRequests("3")},
		"deadline":        {methodName: "Deadline", requests: newRequests("")},
		"metadata": {
			methodName: "Metadata", requests: newRequests(""), expectedCode: codes.NotFound,
			metadata: []string{"text", "a", "text", "", "text", "b, c", "data-bin", "\x00\xff", "data-bin", "abc"},
		},
		"error after message": {methodName: "FailAfterMessage", requests: newRequests(" 100% \n\xff ü "), expectedCode: codes.Unknown},
		"long error":          {methodName: "FailAfterMessage", requests: newRequests(strings.Repeat("ü", 10000)), expectedCode: codes.Unknown},
		"status details":      {methodName: "FailWithDetails", requests: newRequests("full"), expectedCode: codes.ResourceExhausted},
		"oversized request":   {methodName: "Echo", requests: [][]byte{make([]byte, maxRequestBytes+1)}, expectedCode: codes.ResourceExhausted},
	}
	for _, usesTLS := range []bool{false, true} {
		config := newTLSConfig(usesTLS)
		referenceClient := dialServer(t, startReferenceServer(t, config), config)
		ownClient := dialServer(t, newOwnServer(config, handleOwnCall).StartOnLoopback(t), config)
		for name, scenario := range scenarios {
			t.Run(fmt.Sprintf("%s/tls=%t", name, usesTLS), func(t *testing.T) {
				expected := runScenario(t, referenceClient, scenario)
				require.Equal(t, scenario.expectedCode, expected.code, expected.message)
				require.Equal(t, expected, runScenario(t, ownClient, scenario))
			})
		}
	}
}

// exchangeFrames returns the HTTP and gRPC status of the response, or its reset code.
func exchangeFrames(t *testing.T, address string, headerBlock, body []byte) (outcome []string) {
	client := http2test.ConnectClient(t, address)
	require.NoError(t, client.WriteHeaders(frames.HeadersFrameParam{StreamID: 1, BlockFragment: headerBlock, EndHeaders: true}))
	require.NoError(t, client.WriteData(1, true, body))
	for {
		switch frame := client.ReadNextFrame().(type) {
		case *frames.RSTStreamFrame:
			return append(outcome, frame.ErrCode.String())
		case *frames.MetaHeadersFrame:
			for _, field := range frame.Fields {
				if strings.HasSuffix(field.Name, "status") || field.Name == "content-type" {
					outcome = append(outcome, field.Name+"="+field.Value)
				}
			}
			if frame.StreamEnded() {
				return outcome
			}
		}
	}
}

func TestUnusualRequestsGetTheStatusOfGRPCGo(t *testing.T) {
	encodeCall := func(namesAndValues ...string) []byte {
		return http2test.EncodeRequest("/test/Echo", append(namesAndValues, "content-type", baseContentType)...)
	}
	encodeWithoutAuthority := func(method string, namesAndValues ...string) []byte {
		return http2test.EncodeFields(append([]string{":method", method, ":scheme", "http", ":path", "/test/Echo", "content-type", baseContentType}, namesAndValues...)...)
	}
	referenceAddress, ownAddress := startReferenceServer(t, nil), newOwnServer(nil, handleOwnCall).StartOnLoopback(t)
	for name, request := range map[string]struct{ headerBlock, body []byte }{
		"no content type":        {headerBlock: http2test.EncodeRequest("/test/Echo")},
		"other content type":     {headerBlock: http2test.EncodeRequest("/test/Echo", "content-type", "application/grpc-web")},
		"content type parameter": {headerBlock: http2test.EncodeRequest("/test/Echo", "content-type", "application/grpc;proto")},
		"GET":                    {headerBlock: encodeWithoutAuthority("GET", "host", "a")},
		"no authority":           {headerBlock: encodeWithoutAuthority("POST")},
		"one host":               {headerBlock: encodeWithoutAuthority("POST", "host", "a")},
		"two hosts":              {headerBlock: encodeCall("host", "a", "host", "b")},
		"connection header":      {headerBlock: encodeCall("connection", "close")},
		"oversized metadata":     {headerBlock: encodeCall("a", strings.Repeat("a", 5000), "b", strings.Repeat("b", 5000))},
		"invalid timeout":        {headerBlock: encodeCall("grpc-timeout", "5x")},
		"zero timeout":           {headerBlock: encodeCall("grpc-timeout", "0n")},
		"largest timeout":        {headerBlock: encodeCall("grpc-timeout", "99999999H")},
		"invalid base64":         {headerBlock: encodeCall("data-bin", "*")},
		"padded base64":          {headerBlock: encodeCall("data-bin", "YQ==")},
		"invalid flag":           {encodeCall(), []byte{2, 0, 0, 0, 0}},
		"flag without encoding":  {encodeCall(), []byte{1, 0, 0, 0, 0}},
		"unknown encoding":       {encodeCall("grpc-encoding", "other"), []byte{1, 0, 0, 0, 0}},
		"invalid gzip":           {encodeCall("grpc-encoding", "gzip"), []byte{1, 0, 0, 0, 4, 1, 0, 0, 0}},
		"truncated message":      {encodeCall(), []byte{0, 0, 0, 0, 2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, exchangeFrames(t, referenceAddress, request.headerBlock, request.body), exchangeFrames(t, ownAddress, request.headerBlock, request.body))
		})
	}
}

func TestKeepaliveEnforcementEqualsThatOfGRPCGo(t *testing.T) {
	for _, address := range []string{startReferenceServer(t, nil), newOwnServer(nil, handleOwnCall).StartOnLoopback(t)} {
		client := http2test.ConnectClient(t, address)
		for range 4 {
			for _, header := range client.ExchangePing() {
				require.NotEqual(t, frames.FrameGoAway, header.Type)
			}
		}
		goAway := http2test.SkipToFrame[*frames.GoAwayFrame](client)
		require.Equal(t, frames.ErrCodeEnhanceYourCalm, goAway.ErrCode)
		require.Equal(t, "too_many_pings", string(goAway.DebugData()))
	}
}
