package main

import (
	"time"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/clients"
)

func newJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join HOST:PORT",
		Short: "Run a share of the clients of a storm on this machine",
		Long: `Join connects to a storm that was started with --listen, runs a share of its
controllers, watchers or heartbeats, and exits when that run ends. It receives only
the parameters of the workload, and only the role heartbeats writes to the cluster.
The storm verifies every answer.

The connection has no authentication or encryption, so use a trusted network.`,
		Example: "  levee-bench join coordinator.example:7000",
		Args:    cobra.ExactArgs(1),
	}
	var options clients.JoinOptions
	command.Flags().StringVar((*string)(&options.Role), "role", string(clients.RoleControllers), "the clients that this process runs: controllers, watchers or heartbeats")
	addCertificateFlags(command.Flags(), &options.Certificate)
	command.Flags().DurationVar(&options.ConnectTimeout, "connect-timeout", 10*time.Minute, "limit on the wait for the storm to listen")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return clients.JoinRun(command.Context(), arguments[0], options)
	}
	return command
}
