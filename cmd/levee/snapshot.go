package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/transfer/snapshot"
)

const progressInterval = 2 * time.Second

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Take, verify and restore backups, and import or export etcd snapshots",
		Long:  "Take, verify and restore backups. The files of `etcdctl snapshot save` work too, from Levee or from etcd.",
		Example: `  levee snapshot save backup.db
  levee snapshot status backup.db
  levee snapshot restore backup.db --data-dir default.levee`,
		PersistentPreRun: cancelOnHangup,
	}
	command.AddCommand(newSnapshotSaveCommand(), newSnapshotStatusCommand(), newSnapshotRestoreCommand(), newSnapshotRestorePrefixCommand(), newSnapshotExportCommand())
	return command
}

// cancelOnHangup lets command delete its temporary files when its terminal closes. Under nohup, or if only its output closes, it continues.
func cancelOnHangup(command *cobra.Command, _ []string) {
	signal.Ignore(syscall.SIGPIPE)
	if !signal.Ignored(syscall.SIGHUP) {
		// The handler stays until the exit, because systemd can send SIGHUP right after SIGTERM.
		ctx, _ := signal.NotifyContext(command.Context(), syscall.SIGHUP)
		command.SetContext(ctx)
	}
}

// newProgressPrinter prints one line each progressInterval, so a quick command prints none.
func newProgressPrinter(output io.Writer) snapshot.ProgressFunc {
	nextTime := time.Now().Add(progressInterval)
	return func(phase string, done, total int64) {
		if now := time.Now(); now.After(nextTime) {
			nextTime = now.Add(progressInterval)
			_, _ = fmt.Fprintf(output, "%s: %.0f%%\n", phase, 100*float64(done)/float64(max(total, 1)))
		}
	}
}

func newSnapshotStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status FILE",
		Short: "Verify a Levee backup or an etcd snapshot, and describe it",
		Example: `  levee snapshot status backup.db
  levee snapshot status backup.db -w json`,
		Args: cobra.ExactArgs(1),
	}
	format := addOutputFormatFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		status, err := snapshot.GetStatus(command.Context(), arguments[0], newProgressPrinter(command.ErrOrStderr()))
		if err != nil {
			return fmt.Errorf("verify %s: %w", arguments[0], err)
		}
		return printSnapshotStatus(command.OutOrStdout(), status, *format)
	}
	return command
}

func printSnapshotStatus(output io.Writer, status snapshot.Status, format outputFormat) error {
	if format == formatJSON {
		return json.NewEncoder(output).Encode(status)
	}
	keyCount, hashNote := fmt.Sprint(status.KeyCount), "verified"
	if status.KeyCount < 0 {
		keyCount = "unknown: the snapshot was taken during a compaction"
	}
	if !status.IsHashVerified {
		hashNote = "not verified: the file stores none"
	}
	_, err := fmt.Fprintf(output, "Format:              %s\nRevision:            %d\nCompaction revision: %d\nKeys:                %s\nSize:                %s\nSHA-256:             %s (%s)\n",
		status.Format, status.Revision, status.CompactedRevision, keyCount, humanize.Bytes(uint64(status.SizeBytes)), status.SHA256, hashNote)
	return err
}

func newSnapshotRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create the data directory of a new cluster's member from a Levee backup or an etcd snapshot",
		Long: "Create the data directory of a new cluster's member from a Levee backup or an etcd snapshot.\n\n" +
			"Run it once for each member, with the same file, --initial-cluster, --initial-cluster-token,\n" +
			"--replaces-cluster-id and revision flags. Then start all of the members.\n\n" +
			"The new cluster raises its revision to the Unix time in microseconds and compacts there, so that no revision\n" +
			"is used twice and every watcher lists again. With --keep-revisions, only those do that have seen a later revision.",
		Example: `  # One member
  levee snapshot restore backup.db --data-dir default.levee

  # One of three members
  levee snapshot restore backup.db --name a --data-dir /var/lib/levee \
    --initial-advertise-peer-urls http://192.0.2.1:2380 \
    --initial-cluster a=http://192.0.2.1:2380,b=http://192.0.2.2:2380,c=http://192.0.2.3:2380

  # A planned migration, after which watchers resume
  levee snapshot restore etcd.db --data-dir default.levee --keep-revisions`,
		Args: cobra.ExactArgs(1),
	}
	options := snapshot.RestoreOptions{FS: vfs.Default}
	var (
		initialCluster config.InitialCluster
		peerURLs       = config.URLList{{Scheme: "http", Host: "localhost:2380"}}
	)
	flags := command.Flags()
	flags.StringVar(&options.Member.Name, "name", "default", "Name of this member")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "Data directory to create (default NAME.levee)")
	flags.Var(&peerURLs, "initial-advertise-peer-urls", "Peer URLs of this member")
	flags.Var(&initialCluster, "initial-cluster", "NAME=PEER_URL of every member (default: this member alone)")
	flags.StringVar(&options.Member.InitialClusterToken, "initial-cluster-token", "etcd-cluster", "Token that the members share")
	flags.Var((*config.ClusterID)(&options.Member.ReplacesClusterID), "replaces-cluster-id", "Cluster whose remaining members the new one suspends (default: the cluster that wrote the backup)")
	flags.BoolVar(&options.SkipHashCheck, "skip-hash-check", false, "Accept a file without a valid final SHA-256, such as etcd's member/snap/db")
	flags.BoolVar(&options.Member.KeepsRevisions, "keep-revisions", false, "Keep the file's history, so that watchers resume unless they have seen a later revision")
	flags.Var(newDecimalFlag(&options.RevisionBump), "bump-revision", "Minimum number of revisions to skip if the file's revision is ahead of the Unix time in microseconds; needs --mark-compacted")
	flags.BoolVar(&options.MarkCompacted, "mark-compacted", false, "Compact at the bumped revision, so that watchers list again; needs --bump-revision")
	addRevisionFlag(command, &options.Revision, "Revision in the file's history to restore (default: its last)")
	memoryBudget := addMemoryBudgetFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.SnapshotPath, options.ReportProgress = arguments[0], newProgressPrinter(command.ErrOrStderr())
		options.DataDirectory = cmp.Or(options.DataDirectory, options.Member.Name+".levee")
		options.Member.AdvertisePeerURLs, options.Member.InitialCluster = peerURLs.GetStrings(), initialCluster
		if len(initialCluster) == 0 {
			options.Member.InitialCluster = map[string][]string{options.Member.Name: peerURLs.GetStrings()}
		}
		result, err := runWithinBudget(command.Context(), *memoryBudget, func(plan *budget.Plan) (snapshot.RestoreResult, error) {
			if err := budget.CheckDataDirectory(options.DataDirectory, plan.TotalBytes); err != nil {
				return snapshot.RestoreResult{}, err
			}
			options.IndexBytes, options.ValueStoreBytes = plan.IndexBytes, getRestoreValueStoreBytes(plan)
			return snapshot.Restore(command.Context(), options)
		})
		if err != nil {
			return fmt.Errorf("restore %s: %w", options.SnapshotPath, err)
		}
		revisionNote := "It first raises the revision to the Unix time in microseconds and compacts there, so watchers list again."
		if options.Member.KeepsRevisions && !options.MarkCompacted {
			revisionNote = "It keeps the history, and its first write raises the revision to the Unix time in microseconds."
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Restored the %s snapshot at revision %d into %s. The cluster serves once `levee serve` runs for each of its members (%d).\n%s\n",
			result.Format, result.Revision, options.DataDirectory, len(options.Member.InitialCluster), revisionNote)
		if err == nil && len(result.PredecessorIDs) > 0 {
			_, err = fmt.Fprintf(command.OutOrStdout(), "It replaces cluster %x: stop that cluster's members first.\n", result.PredecessorIDs[0])
		}
		return err
	}
	return command
}

// getRestoreValueStoreBytes adds memory of lists, because a larger copy window leaves the value store less to merge.
func getRestoreValueStoreBytes(plan *budget.Plan) int64 {
	return plan.ValueStoreBytes + plan.ScanCache.GetMaxBytes()/2
}

func addMemoryBudgetFlag(command *cobra.Command) *config.ByteSize {
	size := new(config.ByteSize)
	command.Flags().Var(size, "memory-budget", "Memory to use (default: the cgroup's limit, or 2GiB)")
	return size
}

// runWithinBudget holds the process to a budget of size, or to the default, during run.
func runWithinBudget[Result any](ctx context.Context, size config.ByteSize, run func(*budget.Plan) (Result, error)) (result Result, _ error) {
	budgetBytes := cmp.Or(int64(size), budget.GetDefaultBytes())
	plan, err := budget.NewPlan(budgetBytes, 0)
	if err = cmp.Or(err, budget.CheckCgroupLimit(budgetBytes)); err != nil {
		return result, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var enforcer sync.WaitGroup
	defer enforcer.Wait()
	defer cancel()
	enforcer.Go(func() {
		plan.Enforce(ctx, budget.NewTarget(budgetBytes, budgetBytes), slog.New(slog.DiscardHandler), nil)
	})
	return run(plan)
}
