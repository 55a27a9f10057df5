package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"levee.example/levee/internal/clusterstatus"
	"levee.example/levee/internal/member/config"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each member's role, lag, log, memory and load",
		Long: `Show each member's role, lag, log, memory and load.

One endpoint is enough: the other members are queried at their client URLs. The command
uses only /metrics and /health, so it works without a quorum, and on --listen-metrics-urls.
The exit status is non-zero only if no member answers.`,
		Example: `  levee status
  levee status --pools
  levee status -w json --endpoints https://192.0.2.1:2379 --cacert ca.crt --cert client.crt --key client.key`,
		Args: cobra.NoArgs,
	}
	var files transport.TLSInfo
	flags := command.Flags()
	endpoints := flags.String("endpoints", "", "Comma-separated URLs or HOST:PORT pairs (default: $ETCDCTL_ENDPOINTS, or 127.0.0.1:2379)")
	flags.StringVar(&files.TrustedCAFile, "cacert", "", "Authorities that sign the members' certificates (default: $ETCDCTL_CACERT)")
	flags.StringVar(&files.CertFile, "cert", "", "Client certificate (default: $ETCDCTL_CERT)")
	flags.StringVar(&files.KeyFile, "key", "", "Key of --cert (default: $ETCDCTL_KEY)")
	timeout := flags.Duration("timeout", 3*time.Second, "Timeout of each request")
	showsPools := flags.Bool("pools", false, "Add a table of all pools; JSON always has them")
	format := addOutputFormatFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		files.TrustedCAFile = cmp.Or(files.TrustedCAFile, os.Getenv("ETCDCTL_CACERT"))
		files.CertFile, files.KeyFile = cmp.Or(files.CertFile, os.Getenv("ETCDCTL_CERT")), cmp.Or(files.KeyFile, os.Getenv("ETCDCTL_KEY"))
		tlsConfig, err := files.ClientConfig()
		if err != nil {
			return fmt.Errorf("load --cacert, --cert and --key: %w", err)
		}
		urls, err := parseEndpoints(cmp.Or(*endpoints, os.Getenv("ETCDCTL_ENDPOINTS"), "127.0.0.1:2379"), files.TrustedCAFile != "" || !files.Empty())
		if err != nil {
			return fmt.Errorf("--endpoints: %w", err)
		}
		client := &http.Client{Timeout: *timeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
		members := clusterstatus.Collect(command.Context(), client, urls)
		if *format == formatJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"members": members})
		} else {
			_, err = fmt.Fprint(command.OutOrStdout(), clusterstatus.FormatTable(members, *showsPools))
		}
		if !slices.ContainsFunc(members, func(member clusterstatus.Member) bool { return member.Usage != nil }) {
			return errors.New("no member answered: check --endpoints, and --cacert, --cert and --key for https")
		}
		return err
	}
	return command
}

// parseEndpoints accepts HOST:PORT without a scheme, as etcdctl does.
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
	for index, item := range items {
		if !strings.Contains(item, "://") {
			items[index] = scheme + item
		}
	}
	err := urls.Set(items.String())
	return urls.GetStrings(), err
}
