// Command levee runs a member of a Levee cluster, and the tools around it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/base/version"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	root := newRootCommand()
	root.SetArgs(addImplicitServe(expandSingleDashFlags(os.Args[1:])))
	if err := root.ExecuteContext(ctx); err != nil {
		os.Exit(1)
	}
}

// expandSingleDashFlags rewrites `-data-dir` as `--data-dir`, because etcd accepts both.
func expandSingleDashFlags(arguments []string) []string {
	flags := newServeCommand().Flags()
	expanded := slices.Clone(arguments)
	for index, argument := range arguments {
		name, _, _ := strings.Cut(argument, "=")
		if name, hasDash := strings.CutPrefix(name, "-"); hasDash && (flags.Lookup(name) != nil || name == "version") {
			expanded[index] = "-" + argument
		}
	}
	return expanded
}

// addImplicitServe makes `levee --flag ...` mean `levee serve --flag ...`, and so
// does an empty command line when the settings come from ETCD_* variables.
func addImplicitServe(arguments []string) []string {
	if len(arguments) > 0 {
		switch first := arguments[0]; {
		case first == "-h", first == "--help", first == "--version", first != "" && first[0] != '-':
			return arguments
		}
	}
	return append([]string{"serve"}, arguments...)
}

func newRootCommand() *cobra.Command {
	versionText := fmt.Sprintf("Levee %s (etcd API %s, %s)\n", version.Levee, version.EtcdServer, runtime.Version())
	root := &cobra.Command{
		Use:   "levee",
		Short: "A replicated key-value store with etcd's API and a fixed memory budget",
		Long:  "A replicated key-value store with etcd's API and a fixed memory budget.\n\nWithout a command, levee runs `levee serve`, so it can stand in for the etcd binary.",
		Example: `  levee dev      # five members on this machine
  levee status   # their roles, lag and memory
  levee top      # the busiest clients and prefixes
  levee serve --name a --data-dir /var/lib/levee --memory-budget 2GiB`,
		Version:      version.Levee,
		SilenceUsage: true,
	}
	// Tools parse the first line of `etcd --version`.
	root.SetVersionTemplate("etcd Version: " + version.EtcdServer + "\n" + versionText)
	root.AddCommand(newServeCommand(), newDevCommand(), newStatusCommand(), newTopCommand(), newMemberCommand(), newTenantCommand(), newSnapshotCommand(), newBackupCommand(), newMigrateCommand())
	root.AddCommand(&cobra.Command{
		Use:     "version",
		Short:   "Print Levee's version",
		Example: "  levee version",
		Args:    cobra.NoArgs,
		Run:     func(command *cobra.Command, _ []string) { _, _ = fmt.Fprint(command.OutOrStdout(), versionText) },
	})
	root.InitDefaultCompletionCmd()
	root.InitDefaultHelpCmd()
	rejectUnknownSubcommands(root)
	return root
}

// rejectUnknownSubcommands covers the cases in which cobra prints help and succeeds: an unknown
// subcommand below the root, and an unknown topic of the help command.
func rejectUnknownSubcommands(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		switch {
		case command.Name() == "help":
			command.Args = validateHelpTopic
		case command.HasSubCommands() && !command.Runnable():
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
			rejectUnknownSubcommands(command)
		}
	}
}

func validateHelpTopic(help *cobra.Command, arguments []string) error {
	topic, remaining, err := help.Root().Find(arguments)
	if err != nil {
		return err
	}
	return cobra.NoArgs(topic, remaining)
}
