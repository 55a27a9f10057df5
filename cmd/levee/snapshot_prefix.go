package main

import (
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/transfer/backup"
)

func newSnapshotRestorePrefixCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore-prefix FILE",
		Short: "Make one prefix of a running cluster equal to that in a Levee backup",
		Long: "Make one prefix of a running cluster equal to that in a Levee backup.\n\n" +
			"The command verifies the file, writes the keys that differ, and deletes those that the file lacks.\n" +
			"These are ordinary writes with new revisions, in several transactions. If it fails, run it again.",
		Example: `  levee snapshot restore-prefix backup.db --prefix /registry/configmaps/shop/ --dry-run
  levee snapshot restore-prefix backup.db --prefix /registry/configmaps/shop/ --revision 4711`,
		Args: cobra.ExactArgs(1),
	}
	var options backup.PrefixOptions
	connection, flags := addConnectionFlags(command), command.Flags()
	flags.StringVar(&options.Prefix, "prefix", "", "Prefix of the keys to restore")
	flags.BoolVar(&options.KeepsNewKeys, "keep-new-keys", false, "Delete no key")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "Only count the keys that would change")
	addRevisionFlag(command, &options.Revision, "Revision in the file's history to restore (default: its last)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := connection.resolveCluster()
		if err != nil {
			return err
		}
		options.Client, err = clientv3.New(clientv3.Config{
			Endpoints: cluster.Endpoints, TLS: cluster.TLS, Username: cluster.User, Password: cluster.Password,
			Context: command.Context(), DialTimeout: 15 * time.Second, MaxCallSendMsgSize: math.MaxInt32, Logger: zap.NewNop(),
		})
		if err != nil {
			return fmt.Errorf("connect to %s: %w", cluster.Endpoints, err)
		}
		defer func() { _ = options.Client.Close() }() // It returns only the cancellation of its own context.
		options.BackupPath, options.ReportProgress = arguments[0], newProgressPrinter(command.ErrOrStderr())
		result, err := backup.RestorePrefix(command.Context(), options)
		if err != nil {
			return fmt.Errorf("restore prefix %q from %s: %w", options.Prefix, options.BackupPath, err)
		}
		format := "Restored %q as of revision %d: wrote %d keys, deleted %d, and left %d equal ones.\n"
		if options.IsDryRun {
			format = "Restoring %q as of revision %d would write %d keys, delete %d, and leave %d equal ones.\n"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), format, options.Prefix, result.Revision, result.WrittenCount, result.DeletedCount, result.EqualCount)
		return err
	}
	return command
}
