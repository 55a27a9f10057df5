package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/bench/availability"
)

func newAvailabilityCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "availability [flags] [-- SERVER_COMMAND...]",
		Short: "Measure the write gap, the failed writes, the expired leases and the silent watches during each fault",
		Example: `  levee-bench availability
  levee-bench availability --etcd --faults isolate-follower -- etcd`,
	}
	isEtcd := command.Flags().Bool("etcd", false, "the server is etcd")
	faultNames := command.Flags().StringSlice("faults", availability.ListFaultNames(), "faults to inject, each into a new cluster")
	command.RunE = func(command *cobra.Command, serverCommand []string) (err error) {
		if len(serverCommand) == 0 && *isEtcd {
			serverCommand = []string{"etcd"}
		} else if len(serverCommand) == 0 {
			if serverCommand, err = findLeveeCommand(); err != nil {
				return err
			}
		}
		for _, name := range *faultNames {
			result, err := availability.MeasureFault(command.Context(), availability.Options{Command: serverCommand, IsEtcd: *isEtcd}, name)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			if _, err := fmt.Fprintf(command.OutOrStdout(), "%-24s write gap %5.2f s   failed after %v: %5.1f%% of %d   expired leases: %d   silent watches: %d   clients: %d\n",
				name, result.WriteGap.Seconds(), availability.GracePeriod, 100*float64(result.FailedWriteCount)/float64(result.WriteCount),
				result.WriteCount, result.ExpiredLeaseCount, result.SilentWatchCount, availability.ClientCount); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
