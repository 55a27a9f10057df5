package authenticate

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/tools/expectedfailure"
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

func TestExtensionsOfOtherMembersEvictNoTokenInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := newTestAuthenticator(t, "simple")
		go member.ShareExtensions(t.Context(), func() bool { return true }, func(context.Context, []byte) ([]byte, error) {
			response := extensionExchange{Extensions: make([]tokenExtension, maxExtensionCount)}
			for index := range response.Extensions {
				key := sha256.Sum256(fmt.Append(nil, time.Now(), index))
				response.Extensions[index] = tokenExtension{Digest: key[:], Name: []byte("bob"), ExpiryTime: time.Now().Add(time.Minute)}
			}
			return json.Marshal(response)
		})
		token := issueToken(t, member, alice)
		for range 4 {
			require.Equal(t, alice, identifyToken(member, token))
			time.Sleep(40 * time.Second)
		}
		require.LessOrEqual(t, member.GetSizeBytes(), int64(testCacheBytes))
	})
}

func TestExtensionsOfTwoBusyMembersReachAThird(t *testing.T) {
	expectedfailure.Run(t, "the leader has dropped extensions", func(t *testing.T) {
		queues := newExtensionQueues()
		third := queues.appendToLog(extensionExchange{})
		for range 2 {
			queues.appendToLog(extensionExchange{Extensions: make([]tokenExtension, maxExtensionCount)})
		}
		receivedCount := 0
		for range 2 {
			third = queues.appendToLog(extensionExchange{LogID: third.LogID, LogLength: third.LogLength})
			receivedCount += len(third.Extensions)
		}
		require.Equal(t, 2*maxExtensionCount, receivedCount, "the leader has dropped extensions")
	})
}
