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

func TestExtensionTableIsBoundedAndListsEachChangeOnce(t *testing.T) {
	const maxBytes, pageCount = 64 << 10, 100
	table, startTime := newExtensionTable(maxBytes), time.Now().Add(time.Hour)
	getID := func(index int) tokenID { key := sha256.Sum256(fmt.Append(nil, index)); return tokenID(key[:]) }
	for index := range 10_000 {
		table.extendToken(getID(index), startTime.Add(time.Duration(index)))
	}
	require.LessOrEqual(t, table.getSizeBytes(), int64(maxBytes))
	listed, sequence := map[tokenID]bool{}, uint64(0)
	for sequence < table.lastSequence {
		var changes []extensionEntry
		changes, sequence = table.listChanges(sequence, pageCount)
		require.LessOrEqual(t, len(changes), pageCount)
		for _, entry := range changes {
			require.False(t, listed[entry.id])
			listed[entry.id] = true
		}
	}
	require.Len(t, listed, len(table.buckets)*bucketEntryCount)
	for index := range 10_000 {
		require.True(t, index < 9000 || listed[getID(index)], "index %d", index)
		table.extendToken(getID(index), startTime)
	}
	changes, _ := table.listChanges(sequence, pageCount)
	require.Empty(t, changes, "an earlier expiry time is no change")
}

func TestExtensionValidatesOnlyASignedSimpleToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simple, other := newTestAuthenticator(t, "simple"), newTestAuthenticator(t, "simple")
		own, foreign := issueToken(t, simple, alice), issueToken(t, other, alice)
		for _, token := range []string{own, foreign} {
			key := sha256.Sum256([]byte(token))
			simple.applyExtensions([]tokenExtension{{Digest: key[:], ExpiryTime: time.Now().Add(time.Hour)}, {Digest: key[:1]}})
		}
		time.Sleep(time.Hour - time.Second)
		require.Equal(t, alice, identifyToken(simple, own))
		require.Zero(t, identifyToken(simple, foreign))
	})
}

func TestExtensionsOfOtherMembersEvictNoTokenInUse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		member := newTestAuthenticator(t, "simple")
		go member.ShareExtensions(t.Context(), func() bool { return true }, func(context.Context, []byte) ([]byte, error) {
			response := extensionExchange{Extensions: make([]tokenExtension, maxExtensionCount-1)}
			for index := range response.Extensions {
				key := sha256.Sum256(fmt.Append(nil, time.Now(), index))
				response.Extensions[index] = tokenExtension{Digest: key[:], ExpiryTime: time.Now().Add(time.Minute)}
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
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const tokensPerMember, cacheBytes = maxExtensionCount + 100, 256 << 20 / 200
		members, state := make([]*Authenticator, 3), auth.NewState()
		for index := range members {
			options := newTestAuthenticator(t, "simple").options
			options.CacheBytes = cacheBytes
			members[index] = NewAuthenticator(options)
			state = state.AddTokenKey(members[index].issuer.Load().processKey)
		}
		for _, member := range members {
			go member.ShareExtensions(t.Context(), func() bool { return true }, members[0].HandleExtensionCall)
		}
		tokens := make([]string, 2*tokensPerMember)
		time.Sleep(time.Second / 2)
		for index := range tokens {
			tokens[index] = issueToken(t, members[index%2], auth.Identity{Name: fmt.Sprint("user", index), Revision: 1})
		}
		countRejections := func(getMember func(index int) *Authenticator) (rejectionCount int) {
			for index, token := range tokens {
				if _, err := getMember(index).Identify(state, testCaller{"token": {token}}); err != nil {
					rejectionCount++
				}
			}
			return rejectionCount
		}
		time.Sleep(59 * time.Second)
		require.Zero(t, countRejections(func(index int) *Authenticator { return members[index%2] }))
		time.Sleep(2 * maxExchangeInterval)
		require.Zero(t, countRejections(func(int) *Authenticator { return members[2] }), "extensions were dropped")
		require.LessOrEqual(t, members[2].GetSizeBytes(), int64(cacheBytes))
	})
}

// exchangeAll repeats the exchange of member with leader as ShareExtensions does.
func exchangeAll(t *testing.T, member, leader *Authenticator, progress *exchangeProgress) {
	for hasMore := true; hasMore; {
		hasMore = member.exchangeExtensions(t.Context(), progress, leader.HandleExtensionCall)
	}
}

func TestMemberAndANewLeaderExchangeAllExtensions(t *testing.T) {
	t.Parallel()
	member, firstLeader, secondLeader := newTestAuthenticator(t, "simple"), newTestAuthenticator(t, "simple"), newTestAuthenticator(t, "simple")
	expiryTime := time.Now().Add(time.Hour)
	memberID, firstLeaderID, secondLeaderID := tokenID{1}, tokenID{2}, tokenID{3}
	member.extensions.extendToken(memberID, expiryTime)
	firstLeader.extensions.extendToken(firstLeaderID, expiryTime)
	secondLeader.extensions.extendToken(secondLeaderID, expiryTime)
	var progress exchangeProgress
	for _, leader := range []*Authenticator{firstLeader, firstLeader, secondLeader} {
		exchangeAll(t, member, leader, &progress)
	}
	for _, id := range []tokenID{memberID, firstLeaderID, secondLeaderID} {
		require.True(t, expiryTime.Equal(secondLeader.extensions.getExpiryTime(id)), "the new leader lacks token %d", id[0])
		require.True(t, expiryTime.Equal(member.extensions.getExpiryTime(id)), "the member lacks token %d", id[0])
	}
}

func TestReturnedMemberFetchesExtensionsBeforeItRejectsAToken(t *testing.T) {
	t.Parallel()
	for name, returnsAsLeader := range map[string]bool{"follower": false, "leader": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				busy, returned := newTestAuthenticator(t, "simple"), newTestAuthenticator(t, "simple")
				var leader atomic.Pointer[Authenticator]
				var isAbsent atomic.Bool
				leader.Store(busy)
				for _, member := range []*Authenticator{busy, returned} {
					go member.ShareExtensions(t.Context(), func() bool { return true }, func(ctx context.Context, request []byte) ([]byte, error) {
						if member == returned && isAbsent.Load() {
							return nil, errors.New("the leader is unreachable")
						}
						return leader.Load().HandleExtensionCall(ctx, request)
					})
				}
				state, caller := auth.NewState().AddTokenKey(busy.issuer.Load().processKey), testCaller{"token": {issueToken(t, busy, alice)}}
				require.True(t, returned.FetchExtensions(t.Context()))
				isAbsent.Store(true)
				for range 10 {
					time.Sleep(10*time.Second + time.Millisecond)
					_, err := busy.Identify(state, caller)
					require.NoError(t, err)
				}
				require.True(t, returned.HasExtensibleToken(state, caller))
				require.False(t, returned.HasExtensibleToken(auth.NewState(), caller))
				require.False(t, returned.FetchExtensions(t.Context()), "no exchange has succeeded")

				if isAbsent.Store(false); returnsAsLeader {
					leader.Store(returned)
				}
				require.True(t, returned.FetchExtensions(t.Context()))
				identity, err := returned.Identify(state, caller)
				require.NoError(t, err)
				require.Equal(t, alice, identity)
			})
		})
	}
}

func TestExchangesEndIfTheTablesOverflow(t *testing.T) {
	t.Parallel()
	members, startTime := make([]*Authenticator, 3), time.Now().Add(time.Hour)
	for index := range members {
		members[index] = newTestAuthenticator(t, "simple")
		members[index].extensions = newExtensionTable(32 << 10)
		for number := range 2000 {
			key := sha256.Sum256(fmt.Append(nil, index, number))
			members[index].extensions.extendToken(tokenID(key[:]), startTime.Add(time.Duration(number/100)))
		}
	}
	progress := make([]exchangeProgress, len(members))
	runRound := func() (leaderSequence uint64) {
		for index, member := range members {
			exchangeAll(t, member, members[0], &progress[index])
		}
		return members[0].extensions.lastSequence
	}
	require.Equal(t, runRound(), runRound(), "the members send each other dropped extensions")
}
