package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"levee.example/levee/internal/server/api"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/tools/clusterstatus"
)

const resizeRequestTimeout = 10 * time.Second

func newResizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resize SIZE",
		Short: "Change the memory budget of a running member, and wait until it fits",
		Long: `Change the memory budget of a running member, and wait until it fits.

Run it before you lower the member's memory limit, because the kernel kills a process that
is above a new limit. A member without --memory-budget follows a raised limit by itself.
The change lasts until the process exits, so change --memory-budget too if it is set.`,
		Example: "  levee member resize 1GiB --endpoints 192.0.2.1:2379",
		Args:    cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	timeout := command.Flags().Duration("timeout", 2*time.Minute, "Longest wait for the member to shrink")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var size config.ByteSize
		if err := size.Set(arguments[0]); err != nil {
			return fmt.Errorf("SIZE %q: %w", arguments[0], err)
		}
		endpoints, client, err := connection.newHTTPClient(resizeRequestTimeout)
		if err != nil {
			return err
		}
		if len(endpoints) != 1 {
			return fmt.Errorf("--endpoints has %d members: resize one at a time, because a member may restart", len(endpoints))
		}
		requestURL := fmt.Sprintf("%s%s?%s=%d", endpoints[0], api.MemoryBudgetPath, api.MemoryBudgetParameter, int64(size))
		if err := clusterstatus.RequestResize(command.Context(), client, requestURL); err != nil {
			return fmt.Errorf("%s: %w", endpoints[0], err)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		usedBytes, err := clusterstatus.WaitUntilResized(ctx, client, endpoints[0], int64(size))
		if err != nil {
			return fmt.Errorf("do not lower the limit yet: %s has accepted the budget, but does not fit in it: %w", endpoints[0], err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The member has a budget of %s (%d bytes), and uses %s.\n", humanize.IBytes(uint64(size)), int64(size), humanize.IBytes(uint64(usedBytes)))
		return err
	}
	return command
}
