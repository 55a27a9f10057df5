package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/snapshot"
)

// addRevisionFlag adds --revision, and a check that it is positive if it is given.
func addRevisionFlag(command *cobra.Command, revision *mvcc.Revision, usage string) {
	command.Flags().Var(newDecimalFlag(revision), "revision", usage)
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("revision") && *revision < 1 {
			return fmt.Errorf("--revision (%d) must be positive", *revision)
		}
		return nil
	}
}

func newBackupExtractCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "extract FILE",
		Short: "Write a backup file of the cluster at a revision or a time",
		Long: "Write a backup file of the cluster at a revision or a time, by default the archive's last.\n\n" +
			"`levee snapshot restore` founds a new cluster from the file, and `levee snapshot restore-prefix` writes\n" +
			"a part of it to a running one.",
		Example: `  levee backup extract backup.db --archive s3://backups/levee --time 2027-01-09T14:30:00Z
  levee backup extract backup.db --archive /mnt/backup/levee --revision 4711`,
		Args: cobra.ExactArgs(1),
	}
	var options backup.ExtractOptions
	archive, memoryBudget, format := addArchiveFlags(command), addMemoryBudgetFlag(command), addOutputFormatFlag(command)
	addRevisionFlag(command, &options.Point.Revision, "Last revision to include")
	command.Flags().TimeVar(&options.Point.Time, "time", time.Time{}, []string{time.RFC3339Nano, "2006-01-02 15:04:05Z07:00"}, "Time after which no write is included, such as 2027-01-09T14:30:00Z. With --revision, it only selects the history")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if command.Flags().Changed("time") && options.Point.Time.IsZero() {
			return fmt.Errorf("--time (%s) precedes every archive", backup.FormatTime(options.Point.Time))
		}
		if options.Store, err = archive.openStore(); err != nil {
			return err
		}
		options.OutputPath, options.ReportProgress = arguments[0], newProgressPrinter(command.ErrOrStderr())
		status, err := runWithinBudget(command.Context(), *memoryBudget, func(plan *budget.Plan) (snapshot.Status, error) {
			options.IndexBytes, options.ValueStoreBytes = plan.IndexBytes, getRestoreValueStoreBytes(plan)
			return backup.Extract(command.Context(), options)
		})
		if err != nil {
			return fmt.Errorf("extract from %s: %w", archive.location, err)
		}
		return printSnapshotStatus(command.OutOrStdout(), status, *format)
	}
	return command
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "verify",
		Short:   "Read a whole archive, and print the revisions and times that it can restore",
		Example: "  levee backup verify --archive s3://backups/levee",
		Args:    cobra.NoArgs,
	}
	archive, format := addArchiveFlags(command), addOutputFormatFlag(command)
	workDirectory := command.Flags().String("work-dir", ".", "Directory for one snapshot at a time")
	command.RunE = func(command *cobra.Command, _ []string) error {
		store, err := archive.openStore()
		if err != nil {
			return err
		}
		intervals, err := backup.Verify(command.Context(), store, *workDirectory, newProgressPrinter(command.ErrOrStderr()))
		if err != nil {
			err = fmt.Errorf("verify %s: %w", archive.location, err)
		}
		if *format == formatJSON {
			return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(append([]backup.Interval{}, intervals...)))
		}
		for _, interval := range intervals {
			_, printErr := fmt.Fprintf(command.OutOrStdout(), "Restorable: revisions %d to %d, %s to %s\n",
				interval.FirstRevision, interval.LastRevision, backup.FormatTime(interval.FirstTime), backup.FormatTime(interval.LastTime))
			err = errors.Join(err, printErr)
			for _, outage := range interval.Outages {
				_, printErr := fmt.Fprintf(command.OutOrStdout(), "  only by --revision: %s to %s\n", backup.FormatTime(outage.StartTime), backup.FormatTime(outage.EndTime))
				err = errors.Join(err, printErr)
			}
		}
		return err
	}
	return command
}
