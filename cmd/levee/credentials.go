package main

import (
	"cmp"
	"encoding/base64"
	"errors"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/pflag"
)

// credentialFlags holds etcdctl's flags for a cluster that has Auth enabled.
type credentialFlags struct{ user, password string }

func (c *credentialFlags) bindFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.user, "user", "", "NAME or NAME:PASSWORD of a user (default: $ETCDCTL_USER)")
	flags.StringVar(&c.password, "password", "", "Password of --user (default: $ETCDCTL_PASSWORD)")
}

// resolveCredentials applies the defaults. name is empty if there is no user.
func (c *credentialFlags) resolveCredentials() (name, password string, err error) {
	name, password = cmp.Or(c.user, os.Getenv("ETCDCTL_USER")), cmp.Or(c.password, os.Getenv("ETCDCTL_PASSWORD"))
	if password == "" {
		name, password, _ = strings.Cut(name, ":")
	}
	if (name == "") != (password == "") {
		return "", "", errors.New("a user needs a name and a password: give --user NAME:PASSWORD, or --user NAME with --password or $ETCDCTL_PASSWORD")
	}
	return name, password, nil
}

// getAuthorization returns the value of the "authorization" header, or "". Unlike a token, it needs no quorum.
func (c *credentialFlags) getAuthorization() (string, error) {
	name, password, err := c.resolveCredentials()
	if name == "" {
		return "", err
	}
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(name+":"+password)), nil
}

// authorizingTransport adds credentials to the requests that need them. The pages that commands read with GET are public.
type authorizingTransport struct {
	http.RoundTripper
	authorization string
}

func (t authorizingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if isRedirected := request.Response != nil; t.authorization != "" && request.Method != http.MethodGet && !isRedirected {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", t.authorization)
	}
	return t.RoundTripper.RoundTrip(request)
}
