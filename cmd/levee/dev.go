package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/tools/localcluster"
)

const devTimeout = time.Minute

func newDevCommand() *cobra.Command {
	options := localcluster.Options{KeepsPorts: true}
	budgetBytes := config.ByteSize(budget.DefaultBytes)
	command := &cobra.Command{
		Use:   "dev [-- SERVE_FLAGS]",
		Short: "Run a cluster on this machine until Ctrl-C",
		Long:  "Run a cluster on this machine until Ctrl-C. Each member is a process in its own memory cgroup.",
		Example: `  levee dev
  levee dev --members 3 --memory-budget 512MiB --data-dir ./cluster -- --log-level debug`,
		RunE: func(command *cobra.Command, serveArguments []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			options.Command = []string{executable, "serve"}
			options.MemoryLimitBytes = int64(budgetBytes)
			options.ConfigureMember = func(member *localcluster.Member) error {
				member.ExtraArguments = append([]string{"--memory-budget", strconv.FormatInt(int64(budgetBytes), 10)}, serveArguments...)
				return nil
			}
			return runDevCluster(command.Context(), options, command.OutOrStdout())
		},
	}
	command.Flags().IntVar(&options.MemberCount, "members", 5, "Number of members")
	command.Flags().Var(&budgetBytes, "memory-budget", "Memory budget and cgroup limit of each member")
	command.Flags().StringVar(&options.DataDirectory, "data-dir", "", "Directory that keeps the members' data and logs (default: a temporary one in $TMPDIR or /var/tmp, removed at exit)")
	command.Flags().IntVar(&options.FirstClientPort, "port", 2379, "Client port of the first member; the members use consecutive ports from it, and 0 picks free ones, or those of the last run in --data-dir")
	return command
}

func runDevCluster(ctx context.Context, options localcluster.Options, output io.Writer) error {
	if _, err := fmt.Fprintf(output, "Starting %d members.\n", options.MemberCount); err != nil {
		return err
	}
	startContext, cancelStart := context.WithTimeout(ctx, devTimeout)
	defer cancelStart()
	cluster, err := localcluster.Start(startContext, options)
	if err != nil {
		return err
	}
	var summary strings.Builder
	for _, member := range cluster.GetMembers() {
		fmt.Fprintf(&summary, "%s  %s  process %d  log %s\n", member.Name, member.ClientURL, member.GetProcessID(), member.LogPath)
	}
	fmt.Fprintf(&summary, "\nexport ETCDCTL_ENDPOINTS=%s\n\nThe cluster is ready. Press Ctrl-C to stop it.\n", strings.Join(cluster.GetEndpoints(), ","))
	if _, err = io.WriteString(output, summary.String()); err == nil {
		<-ctx.Done()
	}
	stopContext, cancelStop := context.WithTimeout(context.WithoutCancel(ctx), devTimeout)
	defer cancelStop()
	return errors.Join(err, cluster.Stop(stopContext), cluster.Close())
}
