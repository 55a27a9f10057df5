package main

import (
	"fmt"
	"net"
	"net/url"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/roofline"
)

func newRooflineServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "roofline-server",
		Short: "Serve a storm from memory, to show what this machine allows",
		Long: `Roofline-server gives the storm's clients correct answers with as little work as
possible: one process holds every version in memory, already encoded, with no disk
and no replication. It needs about 16 GB at full scale. It ignores etcd's other flags.`,
		Example:            "  levee-bench storm --members 1 --memory-limit 32GiB -- levee-bench roofline-server",
		Args:               cobra.NoArgs,
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
	}
	listenURL := command.Flags().String("listen-client-urls", "http://127.0.0.1:2379", "the URL to listen on")
	command.RunE = func(command *cobra.Command, _ []string) error {
		address, err := url.Parse(*listenURL)
		if err != nil || address.Scheme != "http" {
			return fmt.Errorf("listen-client-urls (%q) must be one URL like http://127.0.0.1:2379", *listenURL)
		}
		listener, err := net.Listen("tcp", address.Host)
		if err != nil {
			return err
		}
		return roofline.Serve(command.Context(), listener)
	}
	return command
}
