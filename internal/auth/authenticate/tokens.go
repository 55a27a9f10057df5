package authenticate

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"levee.example/levee/internal/auth"
)

// errVerifyOnly has etcd's text.
var errVerifyOnly = errors.New("auth: token signing attempted with verify-only key")

// TokenScheme signs and verifies tokens. A simple token is a JWT too, which a key of the issuing process has signed.
type TokenScheme struct {
	isSimple bool
	method   jwt.SigningMethod
	lifetime time.Duration
	// signingKey is nil if another service issues the tokens.
	signingKey any
	// Simple tokens have a processKey, and the others a verificationKey.
	processKey      auth.TokenKey
	verificationKey any
}

// claims has etcd's claims. A simple token adds its key as the issuer, and the cluster's ID as the audience.
type claims struct {
	jwt.RegisteredClaims
	Name     string  `json:"username"`
	Revision float64 `json:"revision"`
	// ClusterID is set in the JWTs that members sign. It is not the audience, which another issuer may use.
	ClusterID string `json:"levee_cluster_id,omitempty"`
}

// addProcessKey returns a copy of s, which has a new key if its tokens are simple.
func (s TokenScheme) addProcessKey() *TokenScheme {
	if s.isSimple {
		publicKey, privateKey, _ := ed25519.GenerateKey(nil) // The default source of randomness never fails.
		s.signingKey, s.processKey = privateKey, auth.TokenKey(publicKey)
	}
	return &s
}

// getIdleLifetime returns how long a token stays valid on a member after each use there.
func (s *TokenScheme) getIdleLifetime() time.Duration {
	if s.isSimple {
		return s.lifetime
	}
	return 0
}

func (s *TokenScheme) signToken(identity auth.Identity, clusterID uint64) (string, error) {
	if s.signingKey == nil {
		return "", errVerifyOnly
	}
	signed := claims{Name: identity.Name, Revision: float64(identity.Revision)}
	// The time is truncated to seconds.
	signed.ExpiresAt = jwt.NewNumericDate(time.Now().Add(s.lifetime + time.Second))
	if s.isSimple {
		signed.Issuer, signed.Audience = base64.RawURLEncoding.EncodeToString(s.processKey[:]), []string{strconv.FormatUint(clusterID, 16)}
	} else {
		signed.ClusterID = strconv.FormatUint(clusterID, 16)
	}
	return jwt.NewWithClaims(s.method, signed).SignedString(s.signingKey)
}

// verifyToken also returns the time at which the token must be verified again. A simple token is valid at least until extendedTime.
func (s *TokenScheme) verifyToken(encoded string, state *auth.State, clusterID uint64, extendedTime time.Time) (_ auth.Identity, expiryTime time.Time, err error) {
	var parsed claims
	options := []jwt.ParserOption{jwt.WithValidMethods([]string{s.method.Alg()}), jwt.WithExpirationRequired()}
	getKey := func(*jwt.Token) (any, error) { return s.verificationKey, nil }
	if s.isSimple {
		options = append(options, jwt.WithAudience(strconv.FormatUint(clusterID, 16)))
		getKey = func(*jwt.Token) (any, error) { return findIssuerKey(parsed.Issuer, state) }
		if time.Now().Before(extendedTime) {
			// No expiry time precedes the zero Time.
			options, expiryTime = append(options, jwt.WithTimeFunc(func() time.Time { return time.Time{} })), extendedTime
		}
	}
	if _, err := jwt.ParseWithClaims(encoded, &parsed, getKey, options...); err != nil {
		return auth.Identity{}, time.Time{}, err
	}
	if parsed.Name == "" || parsed.Revision < 1 {
		return auth.Identity{}, time.Time{}, errors.New("the token lacks a username or a revision")
	}
	if parsed.ClusterID != "" && parsed.ClusterID != strconv.FormatUint(clusterID, 16) {
		return auth.Identity{}, time.Time{}, errors.New("the token's revision belongs to the history of another cluster")
	}
	return auth.Identity{Name: parsed.Name, Revision: uint64(min(parsed.Revision, math.MaxInt64))}, extendExpiry(expiryTime, parsed.ExpiresAt.Time, 0), nil
}

func findIssuerKey(issuer string, state *auth.State) (ed25519.PublicKey, error) {
	key, err := base64.RawURLEncoding.DecodeString(issuer)
	if err != nil || len(key) != ed25519.PublicKeySize || !state.HasTokenKey(auth.TokenKey(key)) {
		return nil, errors.New("no member has issued the token")
	}
	return key, nil
}
