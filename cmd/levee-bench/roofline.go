package main

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/url"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"levee.example/levee/internal/bench/roofline"
)

const rooflineServerCommandName = "roofline-server"

func newRooflineServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   rooflineServerCommandName,
		Short: "Serve a storm from memory, to show what this machine allows",
		Long: `Roofline-server gives the storm's clients correct answers with as little work as
possible: one process holds every version in memory, already encoded, with no disk
and no replication. It needs about 16 GB at full scale. It ignores etcd's other flags.`,
		Example:            "  levee-bench storm --members 1 --memory-limit 32GiB -- levee-bench roofline-server",
		Args:               cobra.NoArgs,
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
	}
	listenURL := command.Flags().String("listen-client-urls", "http://127.0.0.1:2379", "the URL to listen on")
	var files transport.TLSInfo
	command.Flags().StringVar(&files.CertFile, "cert-file", "", "the server's certificate, for an https URL")
	command.Flags().StringVar(&files.KeyFile, "key-file", "", "the key of that certificate")
	command.Flags().StringVar(&files.TrustedCAFile, "trusted-ca-file", "", "the authority of the clients' certificates")
	command.RunE = func(command *cobra.Command, _ []string) error {
		address, err := url.Parse(*listenURL)
		if err != nil || address.Scheme != "http" && address.Scheme != "https" {
			return fmt.Errorf("listen-client-urls (%q) must be one URL like http://127.0.0.1:2379", *listenURL)
		}
		var tlsConfig *tls.Config
		if address.Scheme == "https" {
			if tlsConfig, err = files.ServerConfig(); err != nil {
				return err
			}
		}
		listener, err := net.Listen("tcp", address.Host)
		if err != nil {
			return err
		}
		return roofline.Serve(command.Context(), listener, tlsConfig)
	}
	return command
}
