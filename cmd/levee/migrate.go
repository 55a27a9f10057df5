package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/follow"
)

func newMigrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "migrate",
		Short: "Make a new Levee cluster follow a live etcd or Levee cluster",
		Long: "Make a new Levee cluster, the target, follow a live etcd or Levee cluster, the source.\n\n" +
			"The target gets the source's keys, revisions, history, leases, users and roles, and refuses clients until\n" +
			"`levee migrate cutover`. This command runs until then. If it is stopped, run it again.",
		Example: `  levee migrate --source-endpoints etcd-1:2379,etcd-2:2379 --endpoints levee-1:2379,levee-2:2379`,
		Args:    cobra.NoArgs,

		PersistentPreRun: cancelOnHangup,
	}
	flags := addMigrationFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().NFlag() == 0 {
			return command.Help()
		}
		revision, err := runMigration(command, flags, func(options follow.Options) (mvcc.Revision, error) { return follow.Follow(command.Context(), options) })
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "The target serves, with the source's data up to revision %d.\n", revision)
		}
		return err
	}
	command.AddCommand(newMigrateCutoverCommand(), newMigrateAbortCommand(), newMigratePromoteCommand(), newMigrateFenceCommand(), newMigrateUnfenceCommand())
	return command
}

func newMigrateCutoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cutover",
		Short: "Fence the source, and make the target serve in its place",
		Long: "Compare the clusters, fence the source, copy its last changes, and make the target serve.\n\n" +
			"A fenced etcd still answers reads and renews leases, so it needs a --stop-source-command that stops every member.\n" +
			"If an earlier step fails, the source serves again. If the result of that command is unknown, the source\n" +
			"stays fenced until `levee migrate promote` or `levee migrate abort`.",
		Example: `  levee migrate cutover --source-endpoints etcd-1:2379,etcd-2:2379 --endpoints levee-1:2379,levee-2:2379 \
    --stop-source-command ./stop-etcd.sh`,
		Args: cobra.NoArgs,
	}
	flags := addMigrationFlags(command)
	fenceTimeout := command.Flags().Duration("fence-timeout", 5*time.Second, "Time after which a cutover that has not copied and compared the last changes removes its fence and fails")
	stopTimeout := command.Flags().Duration("stop-timeout", 30*time.Second, "Time after --stop-source-command within which every member of etcd must have stopped. The default is raised to --fence-timeout. If etcd's peer URLs do not confirm its exit, writes pause this long, and at least 15s")
	stopScript := command.Flags().String("stop-source-command", "", "Shell command that stops every member of the fenced source before the target serves. Required for etcd")
	assumesUnchangedUsers := command.Flags().Bool("assume-unchanged-users", false, "Nobody changes etcd's users or roles during the cutover. Without it, an etcd that has had users or roles needs reachable peer URLs, and the stop command of docs/migration.md")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *fenceTimeout < time.Second {
			return fmt.Errorf("--fence-timeout (%s) must be at least 1s", *fenceTimeout)
		}
		if *stopTimeout < time.Second {
			return fmt.Errorf("--stop-timeout (%s) must be at least 1s", *stopTimeout)
		} else if !command.Flags().Changed("stop-timeout") {
			*stopTimeout = max(*stopTimeout, *fenceTimeout)
		}
		result, err := runMigration(command, flags, func(options follow.Options) (follow.CutoverResult, error) {
			cutover := follow.CutoverOptions{Options: options, FenceTimeout: *fenceTimeout, StopTimeout: *stopTimeout, AssumesUnchangedUsers: *assumesUnchangedUsers}
			if stop := (&stopCommand{script: *stopScript, output: command.ErrOrStderr(), drainStarted: make(chan struct{})}); stop.script != "" {
				cutover.ReportDrain = func() { close(stop.drainStarted) }
				cutover.StopSource, cutover.IsStopPending = stop.runScript, stop.hasRunningDescendant
			}
			return follow.CutOver(command.Context(), cutover)
		})
		if err != nil {
			return err
		}
		note := "An earlier cutover has succeeded."
		if result.WritePause > 0 {
			note = fmt.Sprintf("Writes paused for %s.", result.WritePause.Round(time.Millisecond))
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The target serves, with the source's data up to revision %d. %s\n", result.Revision, note)
		return err
	}
	return command
}

func newMigrateAbortCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "abort",
		Short: "Make the source of an unfinished cutover serve again",
		Long: "Make the source of an unfinished cutover serve again. The target stays its standby.\n\n" +
			"The source must run. Make sure first that nothing which --stop-source-command has started will still stop it.",
		Example: "  levee migrate abort --source-endpoints etcd-1:2379,etcd-2:2379 --endpoints levee-1:2379,levee-2:2379",
		Args:    cobra.NoArgs,
	}
	flags := addMigrationFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		_, err := runMigration(command, flags, func(options follow.Options) (struct{}, error) {
			return struct{}{}, follow.AbortCutover(command.Context(), options)
		})
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), "The cutover is aborted, and its fence is removed.")
		}
		return err
	}
	return command
}

func newMigrateFenceCommand() *cobra.Command {
	return addSingleClusterAction(&cobra.Command{
		Use:   "fence",
		Short: "Make a cluster reject every write and expire no lease, before its last backup",
		Long: "Make a cluster reject every write and expire no lease, before its last backup.\n\n" +
			"The fence is a CORRUPT alarm. `etcdctl alarm disarm` removes it.",
		Example: `  levee migrate fence
  levee snapshot save backup.db
  levee snapshot export backup.db etcd.db --keep-revisions`,
	}, follow.FenceCluster, "The cluster is fenced at revision %d.\n")
}

func newMigrateUnfenceCommand() *cobra.Command {
	return addSingleClusterAction(&cobra.Command{
		Use:   "unfence",
		Short: "Make the source of a cutover serve again after its target is lost",
		Long: "Make the source of a cutover serve again after its target is lost for good. Writes that the target has accepted are lost.\n\n" +
			"The target is not asked, so keep it from starting again, and make sure that no stop command is pending.\n" +
			"If the target runs, use `levee migrate abort`. Each of --endpoints must answer as a member of the fenced cluster.",
		Example: "  levee migrate unfence --endpoints source-1:2379,source-2:2379",
	}, follow.UnfenceCluster, "The fence is removed at revision %d.\n")
}

// addSingleClusterAction makes command run action on --endpoints, and print the resulting revision with resultFormat.
func addSingleClusterAction(command *cobra.Command, action func(context.Context, follow.Cluster, io.Writer) (mvcc.Revision, error), resultFormat string) *cobra.Command {
	connection := addConnectionFlags(command)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := connection.resolveCluster()
		if err != nil {
			return err
		}
		revision, err := action(command.Context(), cluster, command.ErrOrStderr())
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), resultFormat, revision)
		}
		return err
	}
	return command
}
