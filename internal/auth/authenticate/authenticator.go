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
	options   Options
	tokens    *cache[auth.Identity]
	passwords *cache[struct{}]
	// passwordSecret keys the digests in passwords.
	passwordSecret []byte
	bcryptQueue    *bcryptQueue
	failures       prometheus.Counter
}

// NewAuthenticator returns an Authenticator.
func NewAuthenticator(options Options) *Authenticator {
	options.Tokens = options.Tokens.addProcessKey()
	return &Authenticator{
		options:        options,
		tokens:         newCache[auth.Identity](options.CacheBytes * 3 / 4),
		passwords:      newCache[struct{}](options.CacheBytes / 4),
		passwordSecret: []byte(rand.Text()),
		bcryptQueue:    newBcryptQueue(),
		failures: promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "levee_auth_password_failures_total", Help: "Attempts to authenticate with a wrong user name or password.",
		}),
	}
}

// GetSizeBytes returns the memory of the remembered tokens and passwords.
func (a *Authenticator) GetSizeBytes() int64 {
	return a.tokens.getSizeBytes() + a.passwords.getSizeBytes()
}

// Identify returns the zero Identity for a caller without credentials. Invalid credentials are an error, even beside a valid certificate.
func (a *Authenticator) Identify(state *auth.State, caller Caller) (auth.Identity, error) {
	values := caller.GetMetadata(rpctypes.TokenFieldNameGRPC)
	if len(values) == 0 {
		values = caller.GetMetadata(rpctypes.TokenFieldNameSwagger)
	}
	switch {
	case len(values) > 0 && strings.HasPrefix(values[0], "Basic "):
		name, password, _ := (&http.Request{Header: http.Header{"Authorization": values}}).BasicAuth()
		return a.CheckPassword(state, caller, name, password)
	case len(values) > 0:
		return a.checkToken(state, strings.TrimPrefix(values[0], "Bearer "))
	case a.options.AcceptsCertificates && len(caller.GetMetadata("grpcgateway-accept")) == 0:
		// The certificate of a JSON gateway is not that of its client.
		return auth.Identity{Name: caller.GetCertificateName()}, nil
	}
	return auth.Identity{}, nil
}

func (a *Authenticator) checkToken(state *auth.State, encoded string) (auth.Identity, error) {
	// The copy of a simple token stays on the stack.
	scheme, digest := a.options.Tokens, sha256.Sum256(append(make([]byte, 0, 512), encoded...))
	identity, isVerified := a.tokens.get(digest, scheme.getIdleLifetime())
	if !isVerified {
		var expiryTime time.Time
		var err error
		if identity, expiryTime, err = scheme.verifyToken(encoded, state, a.options.GetClusterID()); err != nil {
			return auth.Identity{}, rpctypes.ErrGRPCInvalidAuthToken
		}
		a.tokens.put(digest, identity, len(identity.Name), extendExpiry(expiryTime, time.Now(), scheme.getIdleLifetime()))
	}
	return identity, nil
}

// IssueToken returns a token for identity. A simple token is valid once the state has GetTokenKey.
func (a *Authenticator) IssueToken(identity auth.Identity) (string, error) {
	return a.options.Tokens.signToken(identity, a.options.GetClusterID())
}

// GetTokenKey returns the key that verifies the simple tokens of this process. There is none with JWT tokens.
func (a *Authenticator) GetTokenKey() (key auth.TokenKey, exists bool) {
	return a.options.Tokens.processKey, a.options.Tokens.isSimple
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
	return auth.Identity{Name: name, Revision: state.GetRevision()}, nil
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
