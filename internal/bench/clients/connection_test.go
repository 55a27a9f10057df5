package clients

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressIsRequestedOnlyAfterEveryWatchIsConfirmed(t *testing.T) {
	group := &readerGroup{clock: NewClock(time.Now().Add(-time.Minute))}
	stream := &connection{readers: []*reader{{group: group}, {group: group}}}
	stream.readers[0].watchRevision.Store(1)
	require.False(t, stream.needsProgress())
	stream.readers[1].watchRevision.Store(1)
	require.True(t, stream.needsProgress())
}
