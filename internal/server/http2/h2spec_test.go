//go:build h2spec

package http2_test

import (
	"net"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/server/http2"
	"levee.example/levee/internal/server/http2/http2test"
)

var expectedDeviations = []string{
	// h2spec selects a table of 4,096 bytes, after it has acknowledged a limit of 1,024.
	"Sends multiple dynamic table size update",
	// RFC 9113, section 5.1, lets an endpoint discard the frames of any closed stream.
	"closed: Sends a DATA frame after sending RST_STREAM frame",
	"closed: Sends a DATA frame",
	// h2spec's header list exceeds the advertised MaxHeaderListBytes.
	"Sends multiple CONTINUATION frames preceded by a HEADERS frame",
}

// TestH2spec needs github.com/summerwind/h2spec/cmd/h2spec v2.2.1 in PATH.
func TestH2spec(t *testing.T) {
	server := http2test.NewServer()
	server.Options.MaxStreamCount, server.Options.StreamWindowBytes = 100, defaultWindowBytes
	server.Handler = func(stream *http2.Stream) {
		if stream.Accept(server.NewStreamMemory(), nil) {
			// The delay keeps a stream half-closed for the cases that test that state.
			time.AfterFunc(100*time.Millisecond, func() { respondAfterRequest(stream) })
		}
	}
	host, port, err := net.SplitHostPort(server.StartOnLoopback(t))
	require.NoError(t, err)
	output, err := exec.CommandContext(t.Context(), "h2spec", "--strict", "--host", host, "--port", port).CombinedOutput()
	summary := regexp.MustCompile(`(?s)Failures:.*\d+ tests, .*`).FindString(string(output))
	require.NotEmpty(t, summary, "error %v, output %s", err, output)
	t.Log(summary)
	var deviations []string
	for _, match := range regexp.MustCompile(`× \d+: (.*)`).FindAllStringSubmatch(summary, -1) {
		deviations = append(deviations, match[1])
	}
	require.Equal(t, expectedDeviations, deviations)
}
