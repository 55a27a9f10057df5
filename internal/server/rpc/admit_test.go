package rpc

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/resource/budget"
)

func TestBacklogRefusesOnlyRefusableRequests(t *testing.T) {
	for name, testCase := range map[string]struct {
		isRefusable  func([]byte) bool
		expectedCode codes.Code
	}{
		"every request": {nil, codes.ResourceExhausted},
		"some requests": {func(requestStart []byte) bool { return bytes.Contains(requestStart, []byte("put")) }, codes.OK},
	} {
		t.Run(name, func(t *testing.T) {
			server := startServerOfMethod(t, Method{
				Kind: Unary, Handle: echoMessage, IsRefusable: testCase.isRefusable,
				CheckBacklog: func(budget.ClientID, time.Duration) error { return status.Error(codes.ResourceExhausted, "backlog") },
			}, nil, 4<<20)
			client := server.dial(t)
			invoke := func(value []byte) codes.Code {
				var response wrapperspb.BytesValue
				err := client.Invoke(t.Context(), methodName, wrapperspb.Bytes(value), &response)
				require.True(t, err != nil || bytes.Equal(value, response.Value))
				return status.Code(err)
			}
			for _, repeatCount := range []int{1, 50_000} {
				require.Equal(t, codes.ResourceExhausted, invoke(bytes.Repeat([]byte("put"), repeatCount)))
				require.Equal(t, testCase.expectedCode, invoke(bytes.Repeat([]byte("get"), repeatCount)))
			}
			// The fixture requires that these are released too: running and queued calls, with and without a request.
			sendBurst(t, server.dialTCP(t), 4*maxIncompleteWriteCount, 1000, 400)
			server.dialRaw(t).openStream()
		})
	}
}
