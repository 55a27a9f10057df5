package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/compress"
)

func TestBatchesAreCompressedOnlyOnASlowPath(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 100, 3000
	for _, test := range []struct {
		encoding                                           compress.Encoding
		hasSlowPath, isCatchUpCompressed, isLiveCompressed bool
	}{{compress.Identity, true, false, false}, {compress.Masked, false, false, false}, {compress.Masked, true, true, true}, {compress.Gzip, true, true, false}} {
		f := newFixture(t, Options{MonitorInterval: time.Hour})
		putValues := func() {
			for index := range keyCount {
				f.Apply(newPut(fmt.Sprintf("key/%03d", index), fmt.Sprintf("%*d", valueBytes, index)))
			}
		}
		putValues()
		f.ageHistory()
		stream := newTestStream(t, f.hub)
		stream.encoding, stream.hasSlowPath = test.encoding, test.hasSlowPath
		c := newHistoryChecker(f, stream.startServing(f.hub))
		c.createWatch(newPrefixRequest("key/", 1))
		require.NoError(t, c.receiveAll())
		catchUpBytes := f.getCounter("levee_watch_sent_bytes_total")
		require.Equal(t, test.isCatchUpCompressed, catchUpBytes < keyCount*valueBytes/5, "%+v: %.0f bytes", test, catchUpBytes)
		putValues()
		require.NoError(t, c.receiveAll())
		liveBytes := f.getCounter("levee_watch_sent_bytes_total") - catchUpBytes
		require.Equal(t, test.isLiveCompressed, liveBytes < keyCount*valueBytes/5, "%+v: %.0f bytes", test, liveBytes)
	}
}
