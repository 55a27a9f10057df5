package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"levee.example/levee/internal/server/activity"
	"levee.example/levee/internal/tools/clusterstatus"
)

const (
	clearScreenSequence = "\x1b[H\x1b[2J"
	discoveryTimeout    = 3 * time.Second
	storedTimeout       = 10 * time.Minute
)

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the clients and key prefixes that cause the most load",
		Long: `Show the clients and key prefixes that cause the most load, and the running lists.

One endpoint is enough: all members are sampled at their client URLs. On a terminal the tables
refresh until Ctrl-C. Otherwise, and with JSON, the default is one sample.`,
		Example: `  levee top
  levee top --sort lag --depth 3
  levee top --stored
  levee top -w json --endpoints https://192.0.2.1:2379 --cacert ca.crt --cert client.crt --key client.key`,
		Args: cobra.NoArgs,
	}
	var query activity.Query
	connection, flags := addConnectionFlags(command), command.Flags()
	flags.DurationVar(&query.Duration, "interval", 2*time.Second, "Duration of one sample")
	flags.StringVar(&query.SortKey, "sort", "load", "requests, lists, bytes, memory, lag, or load, which combines them")
	flags.IntVar(&query.Depth, "depth", 2, "Slash-separated segments in a prefix")
	flags.IntVar(&query.RowCount, "limit", 10, "Rows in each table")
	flags.BoolVar(&query.IsStored, "stored", false, "Instead, count the stored keys and bytes of each prefix, once")
	sampleCount := flags.Uint("count", 1, "Number of samples; 0, the default on a terminal, means no limit")
	timeout := flags.Duration("timeout", 5*time.Second, "Time that a member may take beyond --interval (10m with --stored)")
	format := addOutputFormatFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := query.Validate(); err != nil {
			return err
		}
		urls, client, err := connection.newHTTPClient(discoveryTimeout)
		if err != nil {
			return err
		}
		ctx, output := command.Context(), command.OutOrStdout()
		isLive := *format == formatTable && !query.IsStored && !flags.Changed("count") && isTerminal(output)
		if query.IsStored && !flags.Changed("timeout") {
			*timeout = storedTimeout
		}
		members := clusterstatus.FindMembers(ctx, client, urls)
		client.Timeout = query.Duration + *timeout
		for index := uint(0); isLive || *sampleCount == 0 || index < *sampleCount; index++ {
			loads := collectLoad(ctx, client, members, query)
			select {
			case <-ctx.Done():
				return nil // Ctrl-C is the normal end.
			default:
			}
			if err := printLoad(output, loads, query, *format, isLive); err != nil {
				return err
			}
			if !slices.ContainsFunc(loads, hasReport) {
				return clusterstatus.ErrNoAnswer
			}
		}
		return nil
	}
	return command
}

func hasReport(load clusterstatus.MemberLoad) bool { return load.Report != nil }

// collectLoad counts the stored keys on only one member, because all have the same.
func collectLoad(ctx context.Context, client *http.Client, members []clusterstatus.Member, query activity.Query) (loads []clusterstatus.MemberLoad) {
	if !query.IsStored {
		return clusterstatus.CollectLoad(ctx, client, members, query)
	}
	for index := 0; index < len(members) && !slices.ContainsFunc(loads, hasReport); index++ {
		loads = append(loads, clusterstatus.CollectLoad(ctx, client, members[index:index+1], query)...)
	}
	return loads
}

func printLoad(output io.Writer, loads []clusterstatus.MemberLoad, query activity.Query, format outputFormat, clearsScreen bool) error {
	if format == formatJSON {
		return json.NewEncoder(output).Encode(map[string]any{"members": loads})
	}
	text := clusterstatus.FormatLoad(loads, query)
	if clearsScreen {
		text = clearScreenSequence + text
	}
	_, err := fmt.Fprint(output, text)
	return err
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ)
	return err == nil
}
