package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestEtcdCommandLinesAreTranslated(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"":                        "serve",
		"--name a":                "serve --name a",
		"-name a -data-dir=name":  "serve --name a --data-dir=name",
		"-quota-backend-bytes -1": "serve --quota-backend-bytes -1",
		"-version":                "--version",
		"-h":                      "-h",
		"snapshot status -w json": "snapshot status -w json",
	} {
		require.Equal(t, strings.Fields(expected), addImplicitServe(expandSingleDashFlags(strings.Fields(commandLine))), "command line %q", commandLine)
	}
}

// runCommand returns the standard output and standard error of `levee arguments...`.
func runCommand(t *testing.T, arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(&output)
	root.SetArgs(arguments)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestEveryCommandHasExamplesThatParse(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		if path := commands[0].CommandPath(); path == "levee help" || strings.HasPrefix(path, "levee completion") {
			continue // cobra generates these commands.
		}
		exampleCount := 0
		for line := range strings.Lines(strings.ReplaceAll(commands[0].Example, "\\\n", "")) {
			line, _, _ = strings.Cut(line, "#")
			if words := strings.Fields(line); len(words) > 0 && words[0] == "levee" {
				command, arguments, err := newRootCommand().Find(words[1:])
				require.NoError(t, err, line)
				require.NoError(t, command.ParseFlags(arguments), line)
				require.NoError(t, command.ValidateArgs(command.Flags().Args()), line)
				exampleCount++
			}
		}
		require.Positive(t, exampleCount, "examples of %q", commands[0].CommandPath())
	}
}

func TestUnknownSubcommandsFail(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		if !commands[0].HasSubCommands() {
			continue
		}
		path := strings.Fields(commands[0].CommandPath())[1:]
		for _, arguments := range [][]string{path, append([]string{"help"}, path...)} {
			output, err := runCommand(t, arguments...)
			require.NoError(t, err, arguments)
			require.Contains(t, output, "Available Commands", arguments)
			_, err = runCommand(t, append(arguments, "unknown")...)
			require.ErrorContains(t, err, `unknown command "unknown"`, arguments)
		}
	}
}

func TestVersionFlagBeginsWithTheLineOfEtcd(t *testing.T) {
	output, err := runCommand(t, "--version")
	require.NoError(t, err)
	require.Regexp(t, `^etcd Version: 3\.\d+\.\d+\nLevee `, output)
}
