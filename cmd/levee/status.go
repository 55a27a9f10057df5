package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/tools/clusterstatus"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each member's role, lag, log, memory and load",
		Long: `Show each member's role, lag, log, memory and load.

One endpoint is enough: the other members are queried at their client URLs. The command
uses only /metrics and /health, so it works without a quorum, and on --listen-metrics-urls.
The exit status is non-zero if no member answers, without a quorum, and if the endpoints
belong to more than one cluster.`,
		Example: `  levee status
  levee status --pools
  levee status -w json --endpoints https://192.0.2.1:2379 --cacert ca.crt --cert client.crt --key client.key`,
		Args: cobra.NoArgs,
	}
	connection, flags := addConnectionFlags(command), command.Flags()
	timeout := flags.Duration("timeout", 3*time.Second, "Timeout of each request")
	showsPools := flags.Bool("pools", false, "Add a table of all pools; JSON always has them")
	format := addOutputFormatFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		urls, client, err := connection.newHTTPClient(*timeout)
		if err != nil {
			return err
		}
		members := clusterstatus.Collect(command.Context(), client, urls)
		if *format == formatJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"members": members})
		} else {
			_, err = fmt.Fprint(command.OutOrStdout(), clusterstatus.FormatTable(members, *showsPools))
		}
		return errors.Join(err, clusterstatus.CheckCluster(members))
	}
	return command
}
