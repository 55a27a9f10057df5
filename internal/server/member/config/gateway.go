package config

import (
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/pflag"
)

// Gateway holds the settings of the JSON gateway, and of the access to HTTP from web pages.
type Gateway struct {
	IsEnabled                    bool
	AllowedOrigins, AllowedHosts StringList
}

func (g *Gateway) bindFlags(flags *pflag.FlagSet) {
	g.AllowedHosts = StringList{"*"}
	flags.BoolVar(&g.IsEnabled, "enable-grpc-gateway", true, "Serve the API as JSON under /v3/")
	flags.Var(&g.AllowedOrigins, "cors", "Origins whose web pages may call the JSON gateway and read HTTP responses; * allows all")
	flags.Var(&g.AllowedHosts, "host-whitelist", "Host names that HTTP requests without TLS may address; * or an empty list allows all")
}

// resolve gives each origin the form that browsers send.
func (g *Gateway) resolve() (err error) {
	for index, origin := range g.AllowedOrigins {
		g.AllowedOrigins[index] = strings.TrimSuffix(origin, "/")
		if parsed, parseErr := url.Parse(g.AllowedOrigins[index]); origin != "*" && (parseErr != nil || parsed.Host == "" || parsed.Path != "") {
			err = errors.Join(err, fmt.Errorf("--cors has the origin %q, expected * or SCHEME://HOST[:PORT]", origin))
		}
	}
	return err
}
