package peer

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus/membership"
	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/storage/raftlog"
)

func TestHelloOfAClusterWithTheMostVotersIsAccepted(t *testing.T) {
	t.Parallel()
	// About half of all IDs and hashes have the 20 digits of number.
	const number = math.MaxUint64
	for name, test := range map[string]struct {
		clusterTokenHash uint64
		urlSizeBytes     int
		limitBytes       int64
	}{
		"other tokens and the longest peer URLs": {0, 4 << 10, maxHelloBytes},
		"acceptor of release 0.3.0 or 0.4.0":     {number, 1 << 10, 8 << 10},
	} {
		voter, entry := protocol.NewVoterSummary(membership.Member{ID: number, TokenHash: number}, test.clusterTokenHash), raftlog.EntryID{Index: number, Term: number}
		voter.NameAndPeerURLsHash = number
		history, err := json.Marshal(protocol.History{
			OriginID: number, Applied: entry, Configuration: entry, TokenHash: number, BranchTime: math.MaxInt64, CanVote: true,
			PredecessorIDs: []uint64{number, number}, FoundingPredecessorID: number,
			MemberIDs: slices.Repeat([]protocol.NodeID{number}, membership.MaxMemberCount),
			Voters:    slices.Repeat([]protocol.VoterSummary{voter}, membership.MaxMemberCount),
		})
		require.NoError(t, err)
		var encoded bytes.Buffer
		require.NoError(t, writeHandshake(&encoded, hello{
			Purpose: purposeMessages, Credentials: Credentials{NodeID: number, ClusterID: number, BootstrapID: number, History: history},
			Incarnation: number, URLs: []string{strings.Repeat("u", test.urlSizeBytes)}, TargetID: number, TargetURLHash: number,
		}))
		sizeBytes := encoded.Len()
		require.NoError(t, readHandshake(io.LimitReader(&encoded, test.limitBytes), new(hello)), "%s: the hello has %d bytes", name, sizeBytes)
	}
}
