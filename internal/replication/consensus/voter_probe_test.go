package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHungVoterProlongsAShortPauseByATenth(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t).startFounders(3)
	paused, hung := c.members[0], c.members[1]
	hungID, pauseDuration, fullTimeout := hung.GetStatus().ID, paused.options.ElectionTimeout, maxProbeHeartbeatCount*paused.options.HeartbeatInterval
	// Its socket stays open, so handshakes time out.
	c.killMembers(hung)
	c.waitUntil("the timeout is a tenth of the pause", func() bool { return paused.getProbeTimeout(hungID, pauseDuration) == pauseDuration/10 })
	require.Equal(t, fullTimeout, paused.getProbeTimeout(hungID, time.Minute))
	c.startMembers(hung)
	c.waitUntil("the full timeout applies again", func() bool { return paused.getProbeTimeout(hungID, pauseDuration) == fullTimeout })
}
