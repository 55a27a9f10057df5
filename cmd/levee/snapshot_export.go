package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/transfer/snapshot"
)

func newSnapshotExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export BACKUP OUTPUT",
		Short: "Convert a Levee backup to an etcd snapshot",
		Long: "Convert a Levee backup to a file for `etcdutl snapshot restore`, with its keys and leases.\n\n" +
			"The revision is raised to the Unix time in microseconds and compacted there, so that etcd uses no revision twice.\n" +
			"Temporary files of up to twice the backup's size are kept beside OUTPUT.",
		Example: `  levee snapshot save backup.db
  levee snapshot export backup.db etcd.db
  etcdutl snapshot restore etcd.db --data-dir default.etcd`,
		Args: cobra.ExactArgs(2),
	}
	keepsRevisions := command.Flags().Bool("keep-revisions", false, "Keep the revision and the history, so that watchers resume. Needs a backup that was taken after levee migrate fence")
	memoryBudget := addMemoryBudgetFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		result, err := runWithinBudget(command.Context(), *memoryBudget, func(plan *budget.Plan) (snapshot.ExportResult, error) {
			return snapshot.Export(command.Context(), snapshot.ExportOptions{
				BackupPath: arguments[0], OutputPath: arguments[1], ReportProgress: newProgressPrinter(command.ErrOrStderr()),
				IndexBytes: plan.IndexBytes, ValueStoreBytes: plan.ValueStoreBytes, BufferBytes: plan.ScanCache.GetMaxBytes(), KeepsRevisions: *keepsRevisions,
			})
		})
		if err != nil {
			return fmt.Errorf("export %s: %w", arguments[0], err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Exported revision %d to %s (versions of keys: %d, leases: %d).\n", result.Revision, arguments[1], result.VersionCount, result.LeaseCount)
		return err
	}
	return command
}
