package main

import "github.com/spf13/cobra"

func newMigrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "migrate",
		Short:   "Move a cluster's data to another cluster",
		Example: "  levee migrate fence",
	}
	command.AddCommand(newMigrateFenceCommand())
	return command
}
