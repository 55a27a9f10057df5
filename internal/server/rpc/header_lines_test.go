package rpc

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatHTTPRequest(lineCount int, body string) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n%s\r\n%s", len(body), strings.Repeat("a:\r\n", lineCount-2), body)
}

func TestHTTPHeaderWithTooManyLinesIsRefused(t *testing.T) {
	t.Parallel()
	socket := startServer(t, echoMessage).dialTCP(t)
	responses := bufio.NewReader(socket)
	getStatusCode := func(request string) int {
		_, err := io.WriteString(socket, request)
		require.NoError(t, err)
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	indentedJSON := "{\n" + strings.Repeat("\"a\": 1,\n  \"b\"\n: [\n{\"c\":2}],\n", 2*maxHeaderLineCount) + "}"
	for range 3 {
		require.Equal(t, http.StatusTeapot, getStatusCode(formatHTTPRequest(maxHeaderLineCount, indentedJSON)))
	}
	require.Equal(t, http.StatusBadRequest, getStatusCode(formatHTTPRequest(maxHeaderLineCount+1, "")))
}

func TestHeaderLinesAreCountedAcrossReadsAndRequests(t *testing.T) {
	t.Parallel()
	valid := formatHTTPRequest(maxHeaderLineCount, "{}")
	for _, line := range []string{"a:\r\n", "a:\n", "a b: \"c\"\r\n", "a:\r\n \r\n"} {
		for _, readBytes := range []int{1, 7, 1 << 20} {
			var counter headerLineCounter
			addText := func(text string) (isExceeded bool) {
				for input := range slices.Chunk([]byte(text), readBytes) {
					counter.addInput(input)
				}
				return counter.isExceeded()
			}
			require.False(t, addText(valid+valid))
			require.True(t, addText(valid+"GET / HTTP/1.1\r\n"+strings.Repeat(line, maxHeaderLineCount+1)+"\r\n"), "line %q", line)
		}
	}
}
