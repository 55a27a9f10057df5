package main

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/server/member"
	"levee.example/levee/internal/server/member/config"
)

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one member",
		Long:  "Run one member. It takes etcd's flags. Each flag also has a variable: --data-dir is ETCD_DATA_DIR.",
		Example: `  # One member on localhost:2379
  levee serve

  # One of three members
  levee serve --name a --data-dir /var/lib/levee --memory-budget 2GiB \
    --listen-client-urls http://192.0.2.1:2379 --listen-peer-urls http://192.0.2.1:2380 \
    --initial-cluster a=http://192.0.2.1:2380,b=http://192.0.2.2:2380,c=http://192.0.2.3:2380`,
		Args: cobra.NoArgs,
	}
	settings := config.Bind(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		// Log rotation and `systemctl kill` send SIGHUP to make a server reload. A member rereads its certificates by itself.
		signal.Ignore(syscall.SIGHUP)
		notices, err := settings.Resolve(command.Flags(), os.Environ())
		if err != nil {
			return err
		}
		logger, err := settings.NewLogger()
		if err != nil {
			return err
		}
		defer settings.FlushLogs()
		for _, notice := range notices {
			logger.Warn(notice)
		}
		return member.Run(command.Context(), settings, logger)
	}
	return command
}
