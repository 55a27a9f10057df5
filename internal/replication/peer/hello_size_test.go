package peer

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/tools/expectedfailure"
)

func TestHelloOfAClusterWithTheMostVotersIsAccepted(t *testing.T) {
	t.Parallel()
	expectedfailure.Run(t, "the hello exceeds maxHelloBytes", func(t *testing.T) {
		// About half of all IDs and hashes have the 20 digits of number.
		const number = math.MaxUint64
		history, err := json.Marshal(protocol.History{
			MemberIDs: slices.Repeat([]protocol.NodeID{number}, membership.MaxMemberCount),
			Voters:    slices.Repeat([]protocol.VoterSummary{{ID: number, NameAndPeerURLsHash: number, TokenHash: number}}, membership.MaxMemberCount),
		})
		require.NoError(t, err)
		var encoded bytes.Buffer
		require.NoError(t, writeHandshake(&encoded, hello{
			Purpose: purposeMessages, Credentials: Credentials{NodeID: number, ClusterID: number, BootstrapID: number, History: history},
			Incarnation: number, URLs: []string{"https://member.invalid:2380"}, TargetID: number, TargetURLHash: number,
		}))
		sizeBytes := encoded.Len()
		require.NoError(t, readHandshake(io.LimitReader(&encoded, maxHelloBytes), new(hello)), "the hello exceeds maxHelloBytes: it has %d bytes", sizeBytes)
	})
}
