package authenticate

import (
	"crypto"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// defaultJWTLifetime is etcd's.
const defaultJWTLifetime = 5 * time.Minute

var jwtOptionNames = []string{"sign-method", "priv-key", "pub-key", "ttl"}

// ParseTokenScheme takes the value of etcd's --auth-token, and reads the keys that it names.
func ParseTokenScheme(value string, simpleLifetime time.Duration) (*TokenScheme, error) {
	kind, optionList, _ := strings.Cut(value, ",")
	options := map[string]string{}
	for option := range strings.SplitSeq(optionList, ",") {
		name, optionValue, _ := strings.Cut(strings.TrimSpace(option), "=")
		if name != "" && (!slices.Contains(jwtOptionNames, name) || options[name] != "") {
			return nil, fmt.Errorf("the option %q is unknown or repeated; the options are %s", name, strings.Join(jwtOptionNames, ", "))
		}
		options[name] = optionValue
	}
	switch strings.TrimSpace(kind) {
	case "simple", "":
		return &TokenScheme{isSimple: true, method: jwt.SigningMethodEdDSA, lifetime: simpleLifetime}, nil
	case "jwt":
		return newJWTScheme(options)
	}
	return nil, fmt.Errorf("the token type is %q, expected simple or jwt", kind)
}

func newJWTScheme(options map[string]string) (scheme *TokenScheme, err error) {
	scheme = &TokenScheme{method: jwt.GetSigningMethod(options["sign-method"]), lifetime: defaultJWTLifetime}
	if options["ttl"] != "" {
		if scheme.lifetime, err = time.ParseDuration(options["ttl"]); err != nil || scheme.lifetime <= 0 {
			return nil, fmt.Errorf("ttl is %q, expected a positive duration such as 5m", options["ttl"])
		}
	}
	switch scheme.method.(type) {
	case *jwt.SigningMethodHMAC:
		err = scheme.readSecret(options["priv-key"])
	case *jwt.SigningMethodRSA, *jwt.SigningMethodRSAPSS:
		err = readKeyPair(scheme, options, jwt.ParseRSAPrivateKeyFromPEM, jwt.ParseRSAPublicKeyFromPEM)
	case *jwt.SigningMethodECDSA:
		err = readKeyPair(scheme, options, jwt.ParseECPrivateKeyFromPEM, jwt.ParseECPublicKeyFromPEM)
	case *jwt.SigningMethodEd25519:
		err = readKeyPair(scheme, options, jwt.ParseEdPrivateKeyFromPEM, jwt.ParseEdPublicKeyFromPEM)
	default:
		err = fmt.Errorf("sign-method is %q, expected one such as RS256, PS256, ES256, EdDSA or HS256", options["sign-method"])
	}
	return scheme, err
}

func (s *TokenScheme) readSecret(path string) error {
	secret, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("priv-key: %w", err)
	}
	if len(secret) == 0 {
		return fmt.Errorf("priv-key: %s is empty", path)
	}
	s.signingKey, s.verificationKey = secret, secret
	return nil
}

func readKeyPair[Private, Public any](scheme *TokenScheme, options map[string]string, parsePrivate func([]byte) (Private, error), parsePublic func([]byte) (Public, error)) error {
	privateKey, privateErr := readKey(options, "priv-key", parsePrivate)
	publicKey, publicErr := readKey(options, "pub-key", parsePublic)
	if err := errors.Join(privateErr, publicErr); err != nil {
		return err
	}
	if privateKey != nil {
		derived := privateKey.(crypto.Signer).Public()
		if publicKey != nil && !derived.(interface{ Equal(crypto.PublicKey) bool }).Equal(publicKey) {
			return errors.New("pub-key does not belong to priv-key")
		}
		publicKey = derived
	}
	if publicKey == nil {
		return errors.New("priv-key or pub-key is required")
	}
	scheme.signingKey, scheme.verificationKey = privateKey, publicKey
	return nil
}

// readKey returns nil if the option is not set.
func readKey[Key any](options map[string]string, name string, parse func([]byte) (Key, error)) (any, error) {
	if options[name] == "" {
		return nil, nil
	}
	encoded, err := os.ReadFile(options[name])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	key, err := parse(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %s: %w", name, options[name], err)
	}
	return key, nil
}
