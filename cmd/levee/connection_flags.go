package main

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/server/rpc"
)

// maxDialTimeout limits the wait for a machine that is powered off.
const maxDialTimeout = 5 * time.Second

// connectionFlags holds etcdctl's flags for the members to connect to.
type connectionFlags struct {
	credentialFlags
	endpoints string
	files     transport.TLSInfo
}

func addConnectionFlags(command *cobra.Command) *connectionFlags {
	c, flags := &connectionFlags{}, command.Flags()
	flags.StringVar(&c.endpoints, "endpoints", "", "Comma-separated URLs or HOST:PORT pairs (default: $ETCDCTL_ENDPOINTS, or 127.0.0.1:2379)")
	flags.StringVar(&c.files.TrustedCAFile, "cacert", "", "Authorities that sign the members' certificates (default: $ETCDCTL_CACERT)")
	flags.StringVar(&c.files.CertFile, "cert", "", "Client certificate (default: $ETCDCTL_CERT)")
	flags.StringVar(&c.files.KeyFile, "key", "", "Key of --cert (default: $ETCDCTL_KEY)")
	c.bindFlags(flags)
	return c
}

// resolveFiles applies the defaults.
func (c *connectionFlags) resolveFiles() transport.TLSInfo {
	files := c.files
	files.TrustedCAFile = cmp.Or(files.TrustedCAFile, os.Getenv("ETCDCTL_CACERT"))
	files.CertFile, files.KeyFile = cmp.Or(files.CertFile, os.Getenv("ETCDCTL_CERT")), cmp.Or(files.KeyFile, os.Getenv("ETCDCTL_KEY"))
	return files
}

// resolveEndpoints applies the defaults, and loads the certificates.
func (c *connectionFlags) resolveEndpoints() (urls []string, tlsConfig *tls.Config, err error) {
	files := c.resolveFiles()
	if tlsConfig, err = files.ClientConfig(); err != nil {
		return nil, nil, fmt.Errorf("load --cacert, --cert and --key: %w", err)
	}
	if urls, err = parseEndpoints(cmp.Or(c.endpoints, os.Getenv("ETCDCTL_ENDPOINTS"), "127.0.0.1:2379"), files.TrustedCAFile != "" || !files.Empty()); err != nil {
		return nil, nil, fmt.Errorf("--endpoints: %w", err)
	}
	return urls, tlsConfig, nil
}

// newHTTPClient is resolveEndpoints for the members' HTTP paths.
func (c *connectionFlags) newHTTPClient(timeout time.Duration) (urls []string, client *http.Client, err error) {
	urls, tlsConfig, err := c.resolveEndpoints()
	if tlsConfig != nil {
		tlsConfig.NextProtos = []string{"http/1.1", rpc.DirectProtocol}
	}
	authorization, credentialsErr := c.getAuthorization()
	sender := authorizingTransport{&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true, DialContext: (&net.Dialer{Timeout: min(timeout, maxDialTimeout)}).DialContext}, authorization}
	return urls, &http.Client{Timeout: timeout, Transport: sender}, cmp.Or(err, credentialsErr)
}

// parseEndpoints accepts HOST:PORT without a scheme, as etcdctl does, and keeps the order.
func parseEndpoints(text string, usesTLS bool) ([]string, error) {
	scheme := "http://"
	if usesTLS {
		scheme = "https://"
	}
	var (
		items config.StringList
		urls  config.URLList
	)
	if err := items.Set(text); err != nil {
		return nil, err
	}
	var endpoints []string
	for _, item := range items {
		if !strings.Contains(item, "://") {
			item = scheme + item
		}
		if err := urls.Set(item); err != nil {
			return nil, err
		}
		if endpoint := urls.String(); !slices.Contains(endpoints, endpoint) {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints, nil
}
