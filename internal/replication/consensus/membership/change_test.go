package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newStartedState(voterCount int) State {
	state := State{ClusterID: 1}
	for id := 1; id <= voterCount; id++ {
		state.Members = append(state.Members, Member{ID: NodeID(id), PeerURLs: []string{fmt.Sprintf("http://m%d.invalid:1", id)}, HasStarted: true})
	}
	return state
}

func TestApplyLeavesTheOldStateUnchanged(t *testing.T) {
	state := newStartedState(2)
	encoded := state.Encode()
	next := state
	for _, kind := range []ChangeKind{ChangeAdd, ChangePublish, ChangeUpdate, ChangePromote} {
		var err error
		next, err = next.Apply(Change{Kind: kind, Member: Member{ID: 9, Name: "added", PeerURLs: []string{string(kind)}}})
		require.NoError(t, err)
		require.Equal(t, kind == ChangePromote, next.IsVoter(9))
	}
	require.Equal(t, Member{ID: 9, Name: "added", PeerURLs: []string{"update"}, HasStarted: true}, next.Members[2])

	removed, err := state.Apply(Change{Kind: ChangeRemove, Member: Member{ID: 1}})
	require.NoError(t, err)
	_, err = removed.Apply(Change{Kind: ChangeAdd, Member: Member{ID: 1}})
	require.ErrorIs(t, err, ErrMemberExists)
	_, err = removed.Apply(Change{Kind: ChangeRemove, Member: Member{ID: 2}})
	require.ErrorIs(t, err, ErrNotEnoughStartedMembers)
	_, err = state.Apply(Change{Kind: ChangeInitialize, State: State{ClusterID: 2}})
	require.ErrorIs(t, err, errAlreadyInitialized)

	decoded, err := DecodeState(encoded)
	require.NoError(t, err)
	require.Equal(t, decoded, state)
	_, err = DecodeState([]byte(`{"version":99}`))
	require.ErrorContains(t, err, "format version 99")
}

func TestCheckQuorumIsKept(t *testing.T) {
	addVoter, addLearner := Change{Kind: ChangeAdd, Member: Member{ID: 9}}, Change{Kind: ChangeAdd, Member: Member{ID: 9, IsLearner: true}}
	removeFirst, removeThird := Change{Kind: ChangeRemove, Member: Member{ID: 1}}, Change{Kind: ChangeRemove, Member: Member{ID: 3}}
	withJoiningMember, err := newStartedState(1).Apply(Change{Kind: ChangeAdd, Member: Member{ID: 8}})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		state State
		// Members with an ID up to lastActiveID are active.
		lastActiveID NodeID
		change       Change
		expected     error
	}{
		"second voter":                      {newStartedState(1), 1, addVoter, nil},
		"third before the second starts":    {withJoiningMember, 1, addVoter, ErrNotEnoughStartedMembers},
		"voter while all are active":        {newStartedState(3), 3, addVoter, nil},
		"voter while one is down":           {newStartedState(3), 2, addVoter, ErrUnhealthy},
		"learner while one is down":         {newStartedState(3), 2, addLearner, ErrUnhealthy},
		"learner while one of five is down": {newStartedState(5), 4, addLearner, nil},
		"remove the one that is down":       {newStartedState(3), 2, removeThird, nil},
		"remove another while it is down":   {newStartedState(3), 2, removeFirst, ErrUnhealthy},
	} {
		err := test.state.CheckQuorumIsKept(test.change, func(id NodeID) bool { return id <= test.lastActiveID })
		require.ErrorIs(t, err, test.expected, name)
	}
}

func TestInitialStateIgnoresTheSpellingOfURLs(t *testing.T) {
	expected, err := NewInitialState(map[string][]string{"a": {"http://a.invalid:1", "http://b.invalid:1"}}, "token")
	require.NoError(t, err)
	actual, err := NewInitialState(map[string][]string{"a": {" http://b.invalid:1/", "HTTP://a.invalid:1"}}, "token")
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	_, err = NewInitialState(map[string][]string{"a": {"http://a.invalid:1"}, "b": {"http://a.invalid:1"}}, "")
	require.ErrorIs(t, err, ErrPeerURLExists)
	for _, url := range []string{"", "a.invalid:1", "http://a.invalid", "ftp://a.invalid:1", "http://a.invalid:1/path", "http://[::1%25lo]:1"} {
		_, err := NormalizePeerURLs([]string{url})
		require.ErrorIs(t, err, ErrInvalidPeerURL, url)
	}
}
