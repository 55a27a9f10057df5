// Command levee-bench measures and checks an etcd-compatible cluster from outside.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	// The signals cancel the command's context, so that it removes its processes and cgroups.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "levee-bench",
		Short: "Measure and check Levee, or any etcd-compatible server, from outside",
		Example: `  levee-bench storm --scale 0.02   # a laptop-sized restart storm
  levee-bench verify               # check the guarantees under faults`,
		SilenceUsage: true,
	}
	root.AddCommand(newStormCommand(), newJoinCommand(), newCatchUpCommand(), newWatchCatchUpCommand(), newCompareCommand(), newWritesCommand(), newRooflineServerCommand(), newOverloadCommand(), newLoadProcessCommand(), newVerifyCommand(), newAvailabilityCommand(), newSitesCommand(), newClientProcessCommand())
	return root
}
