// Package authenticate establishes who a caller is, from a password, a token or a certificate.
package authenticate

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/resource/budget"
)

// passwordLifetime is how long a checked password is remembered after its last use. clientv3 authenticates again for every stream.
const passwordLifetime = time.Hour

// IntermediaryMetadataKey marks a call whose certificate may be that of a JSON gateway, an HTTP proxy or a browser, and so names no user. It is etcd's.
const IntermediaryMetadataKey = "grpcgateway-accept"

// Caller is the origin of a call.
type Caller interface {
	Context() context.Context
	GetClientID() budget.ClientID
	GetMetadata(key string) []string
	GetCertificateName() string
}

// Options configures an Authenticator.
type Options struct {
	Tokens     *TokenScheme
	BcryptCost int
	// AcceptsCertificates makes the common name of a client's certificate its user, unless it sends a token.
	AcceptsCertificates bool
	// CacheBytes limits the memory of the remembered tokens and passwords.
	CacheBytes   int64
	GetClusterID func() uint64
	Registerer   prometheus.Registerer
}

// Authenticator checks credentials. It is safe for concurrent use.
type Authenticator struct {
	options Options
	// issuer is options.Tokens with the current key of this process. renewalMutex is held while a new one is committed.
	issuer       atomic.Pointer[TokenScheme]
	renewalMutex sync.Mutex

	tokens *cache[verifiedToken]
	// extensions is apart from tokens, so that those of a whole cluster evict no token that this member has seen.
	extensions       *extensionTable
	extensionTableID string
	freshness        tableFreshness
	// Each receiver from exchangeOffers starts or joins an attempt of ShareExtensions, which then closes the received channel.
	exchangeOffers chan chan struct{}
	passwords      *cache[struct{}]
	// passwordSecret keys the digests in passwords.
	passwordSecret []byte
	bcryptQueue    *bcryptQueue
	failures       prometheus.Counter
}

type verifiedToken struct {
	identity auth.Identity
	// sharedExpiryUnixNanoseconds is the expiry time that the other members know, or soon will.
	sharedExpiryUnixNanoseconds int64
}

// NewAuthenticator returns an Authenticator.
func NewAuthenticator(options Options) *Authenticator {
	a := &Authenticator{
		options:          options,
		tokens:           newCache[verifiedToken](options.CacheBytes * 3 / 4),
		extensions:       newExtensionTable(options.CacheBytes / 8),
		extensionTableID: rand.Text(),
		exchangeOffers:   make(chan chan struct{}),
		passwords:        newCache[struct{}](options.CacheBytes / 8),
		passwordSecret:   []byte(rand.Text()),
		bcryptQueue:      newBcryptQueue(),
		failures: promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "levee_auth_password_failures_total", Help: "Attempts to authenticate with a wrong user name or password.",
		}),
	}
	a.issuer.Store(options.Tokens.addProcessKey())
	return a
}

// GetSizeBytes returns the memory of the remembered tokens and passwords.
func (a *Authenticator) GetSizeBytes() int64 {
	return a.tokens.getSizeBytes() + a.extensions.getSizeBytes() + a.passwords.getSizeBytes()
}

// Identify returns the zero Identity for a caller without credentials. Invalid credentials are an error, even beside a valid certificate.
func (a *Authenticator) Identify(state *auth.State, caller Caller) (auth.Identity, error) {
	values := getCredentials(caller)
	switch {
	case len(values) > 0 && strings.HasPrefix(values[0], "Basic "):
		name, password, _ := (&http.Request{Header: http.Header{"Authorization": values}}).BasicAuth()
		return a.checkBasicCredentials(state, caller, name+":"+password)
	case len(values) > 0:
		return a.checkToken(state, strings.TrimPrefix(values[0], "Bearer "))
	case a.options.AcceptsCertificates && len(caller.GetMetadata(IntermediaryMetadataKey)) == 0:
		return auth.Identity{Name: caller.GetCertificateName()}, nil
	}
	return auth.Identity{}, nil
}

func getCredentials(caller Caller) []string {
	if values := caller.GetMetadata(rpctypes.TokenFieldNameGRPC); len(values) > 0 {
		return values
	}
	return caller.GetMetadata(rpctypes.TokenFieldNameSwagger)
}

// ExtendToken counts a later request of an identified caller as a use of its simple token. An expired token stays invalid. It does not block.
func (a *Authenticator) ExtendToken(state *auth.State, caller Caller) {
	if values := getCredentials(caller); a.options.Tokens.isSimple && len(values) > 0 && !strings.HasPrefix(values[0], "Basic ") {
		_, _ = a.Identify(state, caller)
	}
}

// GetFixedExpiryTime returns false unless caller has a valid token that no use extends.
func (a *Authenticator) GetFixedExpiryTime(state *auth.State, caller Caller) (expiryTime time.Time, exists bool) {
	values := getCredentials(caller)
	if a.options.Tokens.isSimple || len(values) == 0 {
		return time.Time{}, false
	}
	_, expiryTime, err := a.options.Tokens.verifyToken(strings.TrimPrefix(values[0], "Bearer "), state, a.options.GetClusterID(), time.Time{})
	return expiryTime, err == nil
}

// checkBasicCredentials takes NAME:PASSWORD. Both parts may contain colons, so it tries each user whose name fits, the longest first.
func (a *Authenticator) checkBasicCredentials(state *auth.State, caller Caller, credentials string) (identity auth.Identity, err error) {
	for nameEnd := min(len(credentials)-1, auth.MaxNameBytes); nameEnd > 0; nameEnd-- {
		if credentials[nameEnd] != ':' {
			continue
		}
		if _, lookupErr := state.GetUser(credentials[:nameEnd]); lookupErr == nil {
			if identity, err = a.CheckPassword(state, caller, strings.Clone(credentials[:nameEnd]), credentials[nameEnd+1:]); err == nil {
				return identity, nil
			}
		}
	}
	if err == nil {
		err = a.countFailure(rpctypes.ErrGRPCAuthFailed)
	}
	return auth.Identity{}, err
}

func (a *Authenticator) checkToken(state *auth.State, encoded string) (auth.Identity, error) {
	// The copy of a simple token stays on the stack.
	scheme, digest := a.options.Tokens, sha256.Sum256(append(make([]byte, 0, 512), encoded...))
	token, isVerified := a.tokens.get(digest, scheme.getIdleLifetime())
	if !isVerified {
		identity, expiryTime, err := scheme.verifyToken(encoded, state, a.options.GetClusterID(), a.extensions.getExpiryTime(tokenID(digest[:])))
		if err != nil {
			return auth.Identity{}, rpctypes.ErrGRPCInvalidAuthToken
		}
		token = verifiedToken{identity, expiryTime.UnixNano()}
		a.tokens.put(digest, token, len(token.identity.Name), extendExpiry(expiryTime, time.Now(), scheme.getIdleLifetime()))
	}
	a.reportUse(digest, token)
	return token.identity, nil
}

// IssueToken returns a token for identity.
func (a *Authenticator) IssueToken(identity auth.Identity) (string, error) {
	return a.issuer.Load().signToken(identity, a.options.GetClusterID())
}

// RegisterTokenKey must precede IssueToken. It passes the key of simple tokens to addKey, and first replaces one that state will soon drop.
func (a *Authenticator) RegisterTokenKey(ctx context.Context, state *auth.State, addKey func(context.Context, auth.TokenKey) error) error {
	issuer := a.issuer.Load()
	if !issuer.isSimple {
		return nil
	}
	if state.IsTokenKeyExpiring(issuer.processKey) && a.renewalMutex.TryLock() {
		defer a.renewalMutex.Unlock()
		issuer = issuer.addProcessKey()
		err := addKey(ctx, issuer.processKey)
		if err == nil {
			a.issuer.Store(issuer)
		}
		return err
	}
	return addKey(ctx, issuer.processKey)
}

// CheckPassword returns the identity of the user name, if password is theirs.
func (a *Authenticator) CheckPassword(state *auth.State, caller Caller, name, password string) (auth.Identity, error) {
	user, err := state.GetUser(name)
	if err != nil {
		return auth.Identity{}, a.countFailure(rpctypes.ErrGRPCAuthFailed)
	}
	if user.Options.GetNoPassword() {
		return auth.Identity{}, a.countFailure(auth.ErrNoPasswordUser)
	}
	digest := a.computePasswordDigest(user.Password, password)
	isKnown := func() bool {
		_, exists := a.passwords.get(digest, passwordLifetime)
		return exists
	}
	if !isKnown() {
		if err := a.bcryptQueue.runInSlot(caller.Context(), caller.GetClientID(), func() error {
			// Many clients of one user connect at the same time.
			if !isKnown() && bcrypt.CompareHashAndPassword(user.Password, []byte(password)) != nil {
				return a.countFailure(rpctypes.ErrGRPCAuthFailed)
			}
			a.passwords.put(digest, struct{}{}, 0, time.Now().Add(passwordLifetime))
			return nil
		}); err != nil {
			return auth.Identity{}, err
		}
	}
	return state.GetPasswordIdentity(name), nil
}

func (a *Authenticator) countFailure(err error) error {
	a.failures.Inc()
	return err
}

// computePasswordDigest identifies the fact that password matches bcryptHash.
func (a *Authenticator) computePasswordDigest(bcryptHash []byte, password string) digest {
	hashDigest, mac := sha256.Sum256(bcryptHash), hmac.New(sha256.New, a.passwordSecret)
	mac.Write(append(hashDigest[:], password...))
	return digest(mac.Sum(nil))
}

// HashPassword returns password as the HashedPassword of an auth.Change.
func (a *Authenticator) HashPassword(ctx context.Context, password string) (string, error) {
	var hash []byte
	err := a.bcryptQueue.runInSlot(ctx, 0, func() (err error) {
		hash, err = bcrypt.GenerateFromPassword([]byte(password), a.options.BcryptCost)
		return err
	})
	return base64.StdEncoding.EncodeToString(hash), err
}
