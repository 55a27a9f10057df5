package authenticate

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/resource/budget"
)

const testCacheBytes = 16 << 10

var alice = auth.Identity{Name: "alice", Revision: 7}

// testCaller has only metadata.
type testCaller map[string][]string

func (testCaller) Context() context.Context          { return context.Background() }
func (testCaller) GetClientID() budget.ClientID      { return 1 }
func (testCaller) GetCertificateName() string        { return "" }
func (c testCaller) GetMetadata(key string) []string { return c[key] }

func newTestAuthenticator(t testing.TB, tokenOptions string) *Authenticator {
	scheme, err := ParseTokenScheme(tokenOptions, time.Minute)
	require.NoError(t, err)
	return NewAuthenticator(Options{Tokens: scheme, BcryptCost: bcrypt.MinCost, CacheBytes: testCacheBytes, GetClusterID: func() uint64 { return 1 }})
}

func issueToken(t testing.TB, issuer *Authenticator, identity auth.Identity) string {
	token, err := issuer.IssueToken(identity)
	require.NoError(t, err)
	return token
}

// identifyToken returns the zero Identity for an invalid token. The state has only the token key of a.
func identifyToken(a *Authenticator, token string) auth.Identity {
	key := a.issuer.Load().processKey
	identity, _ := a.Identify(auth.NewState().AddTokenKey(key), testCaller{"authorization": {"Bearer " + token}})
	return identity
}

func writeFile(t *testing.T, contents []byte) string {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	return path
}

func writeKeyPair(t *testing.T, key crypto.Signer) (privatePath, publicPath string) {
	private, privateErr := x509.MarshalPKCS8PrivateKey(key)
	public, publicErr := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, errors.Join(privateErr, publicErr))
	return writeFile(t, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})), writeFile(t, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public}))
}

func TestUseExtendsASimpleTokenAndNotAJWT(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simple, signed := newTestAuthenticator(t, "simple"), newTestAuthenticator(t, "jwt, sign-method=HS256, ttl=1m, priv-key="+writeFile(t, []byte("secret"))+",")
		simpleToken, signedToken := issueToken(t, simple, alice), issueToken(t, signed, alice)
		for index := range 3 {
			time.Sleep(50 * time.Second)
			require.Equal(t, alice, identifyToken(simple, simpleToken))
			require.Equal(t, index == 0, identifyToken(signed, signedToken) == alice)
		}
		time.Sleep(time.Minute)
		require.Zero(t, identifyToken(simple, simpleToken))
	})
}

func TestSimpleTokenNeedsAKnownKeyAndItsSignature(t *testing.T) {
	member, stranger := newTestAuthenticator(t, "simple"), newTestAuthenticator(t, "simple")
	require.Zero(t, identifyToken(member, issueToken(t, stranger, alice)))
	stranger.issuer.Load().processKey = member.issuer.Load().processKey
	require.Zero(t, identifyToken(member, issueToken(t, stranger, alice)))
	require.Zero(t, identifyToken(member, issueToken(t, member, auth.Identity{Name: "alice"})))
}

func TestJWTNeedsTheConfiguredMethodAndKey(t *testing.T) {
	rsaKey, rsaErr := rsa.GenerateKey(rand.Reader, 2048)
	ecKey, ecErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	_, edKey, edErr := ed25519.GenerateKey(nil)
	require.NoError(t, errors.Join(rsaErr, ecErr, edErr))
	unsigned, err := jwt.NewWithClaims(jwt.SigningMethodNone, jwt.MapClaims{"username": "root", "revision": 1, "exp": time.Now().Unix() + 60}).SignedString(jwt.UnsafeAllowNoneSignatureType)
	require.NoError(t, err)
	for method, key := range map[string]crypto.Signer{"RS256": rsaKey, "PS512": rsaKey, "ES256": ecKey, "EdDSA": edKey} {
		privatePath, publicPath := writeKeyPair(t, key)
		options := "jwt,sign-method=" + method + ",pub-key=" + publicPath
		issuer, verifier := newTestAuthenticator(t, options+",priv-key="+privatePath), newTestAuthenticator(t, options)
		require.Equal(t, alice, identifyToken(verifier, issueToken(t, issuer, alice)), method)
		require.Zero(t, identifyToken(verifier, unsigned), method)
		require.Zero(t, identifyToken(verifier, issueToken(t, newTestAuthenticator(t, "jwt,sign-method=HS256,priv-key="+publicPath), alice)), method)
		_, err := verifier.IssueToken(alice)
		require.ErrorIs(t, err, errVerifyOnly)
	}
}

func TestJWTNeedsAnExpiryTimeAndNoOtherClusterID(t *testing.T) {
	options := "jwt,sign-method=HS256,priv-key=" + writeFile(t, []byte("secret"))
	member, restored := newTestAuthenticator(t, options), newTestAuthenticator(t, options)
	restored.options.GetClusterID = func() uint64 { return 2 }
	require.Zero(t, identifyToken(restored, issueToken(t, member, alice)))

	signToken := func(claims jwt.MapClaims) string {
		claims["username"], claims["revision"] = alice.Name, alice.Revision
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte("secret"))
		require.NoError(t, err)
		return token
	}
	require.Equal(t, alice, identifyToken(member, signToken(jwt.MapClaims{"exp": time.Now().Unix() + 600, "aud": "another-service"})))
	require.Zero(t, identifyToken(member, signToken(jwt.MapClaims{})))
}

func TestNewTokenSurvivesTheRestartsOfOtherMembers(t *testing.T) {
	const restartCount, survivedRestartCount = 400, 48
	a, state := newTestAuthenticator(t, "simple"), auth.NewState()
	var tokens []string
	for index := range restartCount {
		require.NoError(t, a.RegisterTokenKey(t.Context(), state, func(_ context.Context, key auth.TokenKey) error {
			state = state.AddTokenKey(key)
			return nil
		}))
		tokens = append(tokens, issueToken(t, a, alice))
		state = state.AddTokenKey(auth.TokenKey{byte(index), byte(index >> 8)})
		// This precedes the next RegisterTokenKey, which would add an evicted key again.
		_, _, err := a.options.Tokens.verifyToken(tokens[max(0, index-survivedRestartCount+1)], state, 1, time.Time{})
		require.NoError(t, err, "restart %d", index)
	}
}

func TestBasicCredentialsMayHaveColonsInTheNameAndThePassword(t *testing.T) {
	a, state := newTestAuthenticator(t, "simple"), auth.NewState()
	passwordsByName := map[string]string{"system": "backup:first", "system:backup": "second:"}
	for name, password := range passwordsByName {
		hash, err := a.HashPassword(t.Context(), password)
		require.NoError(t, err)
		state, err = state.Apply(&auth.Change{AuthUserAdd: &pb.AuthUserAddRequest{Name: name, HashedPassword: hash}}, math.MaxInt64)
		require.NoError(t, err)
	}
	identifyCredentials := func(credentials string) (auth.Identity, error) {
		return a.Identify(state, testCaller{"authorization": {"Basic " + base64.StdEncoding.EncodeToString([]byte(credentials))}})
	}
	for name, password := range passwordsByName {
		identity, err := identifyCredentials(name + ":" + password)
		require.NoError(t, err)
		require.Equal(t, name, identity.Name)
	}
	for _, credentials := range []string{"", ":", "system", "system:backup:", "system:second:", "unknown:backup:first"} {
		_, err := identifyCredentials(credentials)
		require.ErrorIs(t, err, rpctypes.ErrGRPCAuthFailed, credentials)
	}
}

func TestInvalidTokenOptionsNameTheCause(t *testing.T) {
	privatePath, _ := writeKeyPair(t, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	_, otherPublicPath := writeKeyPair(t, ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), 1)))
	for options, expectedText := range map[string]string{
		"opaque":                      "expected simple or jwt",
		"jwt,sign-method=none":        "sign-method",
		"jwt,sign-method=RS256":       "priv-key or pub-key is required",
		"jwt,sign-method=RS256,ttl=5": "ttl",
		"jwt,sign-method=RS256,key=a": `"key" is unknown`,
		"jwt,sign-method=HS256,priv-key=" + writeFile(t, nil):                           "is empty",
		"jwt,sign-method=RS256,priv-key=" + privatePath:                                 "priv-key: " + privatePath,
		"jwt,sign-method=EdDSA,priv-key=" + privatePath + ",pub-key=" + otherPublicPath: "does not belong",
	} {
		_, err := ParseTokenScheme(options, time.Minute)
		require.ErrorContains(t, err, expectedText, options)
	}
}

func TestManyTokensStayWithinTheLimitAndKeepOneInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAuthenticator(t, "simple")
		usedToken := issueToken(t, a, alice)
		for index := range 2 * testCacheBytes / cacheEntryBytes {
			time.Sleep(time.Second)
			require.NotZero(t, identifyToken(a, issueToken(t, a, auth.Identity{Name: fmt.Sprint(index), Revision: 1})))
			require.Equal(t, alice, identifyToken(a, usedToken))
			require.LessOrEqual(t, a.GetSizeBytes(), int64(testCacheBytes))
		}
	})
}

func TestOnlyTheCurrentPasswordBypassesAFullQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAuthenticator(t, "simple")
		newState := func(password string) *auth.State {
			hash, err := a.HashPassword(t.Context(), password)
			require.NoError(t, err)
			state, err := auth.NewState().Apply(&auth.Change{AuthUserAdd: &pb.AuthUserAddRequest{Name: "alice", HashedPassword: hash}}, math.MaxInt64)
			require.NoError(t, err)
			return state
		}
		checkPassword := func(state *auth.State, password string) error {
			_, err := a.CheckPassword(state, testCaller{}, "alice", password)
			return err
		}
		state, changedState := newState("first"), newState("second")
		require.NoError(t, checkPassword(state, "first"))
		require.ErrorIs(t, checkPassword(state, "second"), rpctypes.ErrGRPCAuthFailed)
		require.ErrorIs(t, checkPassword(changedState, "first"), rpctypes.ErrGRPCAuthFailed)
		a.bcryptQueue.slots = make(chan struct{})
		require.NoError(t, checkPassword(state, "first"))
		require.ErrorIs(t, checkPassword(state, "second"), budget.ErrExhausted)
	})
}

func TestBcryptQueueServesConnectionsInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkDuration = 10 * time.Millisecond
		queue, startTime := newBcryptQueue(), time.Now()
		queue.slots = make(chan struct{}, 1)
		runCheck := func(client budget.ClientID) {
			require.NoError(t, queue.runInSlot(t.Context(), client, func() error { time.Sleep(checkDuration); return nil }))
		}
		var busyClient sync.WaitGroup
		for range 100 {
			busyClient.Go(func() { runCheck(1) })
		}
		synctest.Wait()
		runCheck(2)
		require.Equal(t, 2*checkDuration, time.Since(startTime))
		busyClient.Wait()
		require.Equal(t, 101*checkDuration, time.Since(startTime))
	})
}

func BenchmarkIdentifyKnownToken(b *testing.B) {
	a := newTestAuthenticator(b, "simple")
	key := a.issuer.Load().processKey
	state, caller := auth.NewState().AddTokenKey(key), testCaller{"token": {issueToken(b, a, alice)}}
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if _, err := a.Identify(state, caller); err != nil {
				b.Error(err)
			}
		}
	})
	b.ReportMetric(float64(len(caller["token"][0])), "token-bytes")
}
