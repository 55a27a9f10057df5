package config

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/crypto/bcrypt"

	"levee.example/levee/internal/auth/authenticate"
)

// Auth holds the settings of the Auth service.
type Auth struct {
	BcryptCost int
	// Tokens is the parsed form of the two fields below.
	Tokens                *authenticate.TokenScheme
	tokenOptions          string
	simpleTokenTTLSeconds uint32
}

func (a *Auth) bindFlags(flags *pflag.FlagSet) {
	flags.StringVar(&a.tokenOptions, "auth-token", "simple", "simple, or jwt,sign-method=METHOD,priv-key=FILE[,pub-key=FILE][,ttl=DURATION]")
	flags.Uint32Var(&a.simpleTokenTTLSeconds, "auth-token-ttl", defaultSimpleTokenTTLSeconds, "Seconds for which an unused simple token stays valid")
	flags.IntVar(&a.BcryptCost, "bcrypt-cost", bcrypt.DefaultCost, "Cost of new password hashes, from 4 to 31")
}

const defaultSimpleTokenTTLSeconds = 300

// resolve replaces zero by the default, as etcd does.
func (a *Auth) resolve() (err error) {
	if a.Tokens, err = authenticate.ParseTokenScheme(a.tokenOptions, time.Duration(cmp.Or(a.simpleTokenTTLSeconds, defaultSimpleTokenTTLSeconds))*time.Second); err != nil {
		err = fmt.Errorf("--auth-token: %w", err)
	}
	if a.BcryptCost = cmp.Or(a.BcryptCost, bcrypt.DefaultCost); a.BcryptCost < bcrypt.MinCost || a.BcryptCost > bcrypt.MaxCost {
		err = errors.Join(err, fmt.Errorf("--bcrypt-cost is %d, expected %d to %d", a.BcryptCost, bcrypt.MinCost, bcrypt.MaxCost))
	}
	return err
}
