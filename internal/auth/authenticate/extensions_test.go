package authenticate

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/auth"
)

func TestTokenInUseSurvivesTheFailureOfItsMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := []*Authenticator{newTestAuthenticator(t, "simple"), newTestAuthenticator(t, "simple"), newTestAuthenticator(t, "simple")}
		var leaderIndex atomic.Int64
		for index, member := range members {
			go member.ShareExtensions(t.Context(), func() bool { return true }, func(ctx context.Context, request []byte) ([]byte, error) {
				if int64(index) < leaderIndex.Load() {
					return nil, errors.New("the member has failed")
				}
				return members[leaderIndex.Load()].HandleExtensionCall(ctx, request)
			})
		}
		state := auth.NewState().AddTokenKey(members[0].issuer.Load().processKey)
		identifyAt := func(index int, token string) auth.Identity {
			identity, _ := members[index].Identify(state, testCaller{"token": {token}})
			return identity
		}
		useToken := func(index int, token string) {
			for range 30 {
				require.Equal(t, alice, identifyAt(index, token), "member %d", index)
				time.Sleep(10 * time.Second)
			}
		}
		used, unused := issueToken(t, members[0], alice), issueToken(t, members[0], auth.Identity{Name: "bob", Revision: 7})
		require.NotZero(t, identifyAt(0, unused))
		for index := range members {
			leaderIndex.Store(int64(index))
			useToken(index, used)
		}
		for index := range members {
			require.Zero(t, identifyAt(index, unused))
		}
		time.Sleep(time.Minute)
		for index := range members {
			require.Zero(t, identifyAt(index, used))
		}
	})
}

func TestExtensionLogIsBoundedAndSendsEachExtensionOnce(t *testing.T) {
	queues := newExtensionQueues()
	first := queues.appendToLog(extensionExchange{Extensions: make([]tokenExtension, maxExtensionCount)})
	second := queues.appendToLog(extensionExchange{LogID: first.LogID, LogLength: first.LogLength, Extensions: []tokenExtension{{Revision: 9}}})
	require.Equal(t, []tokenExtension{{Revision: 9}}, second.Extensions)
	require.Len(t, queues.appendToLog(extensionExchange{LogID: "another leader", LogLength: second.LogLength}).Extensions, maxExtensionCount)
}
