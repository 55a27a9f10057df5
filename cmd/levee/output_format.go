package main

import (
	"errors"

	"github.com/spf13/cobra"
)

// outputFormat is the value of --write-out.
type outputFormat string

const (
	formatTable outputFormat = "table"
	formatJSON  outputFormat = "json"
)

func addOutputFormatFlag(command *cobra.Command) *outputFormat {
	format := formatTable
	command.Flags().VarP(&format, "write-out", "w", "Output format: table or json")
	return &format
}

// Set implements pflag.Value. It also accepts etcdctl's default format.
func (f *outputFormat) Set(text string) error {
	switch outputFormat(text) {
	case formatTable, "simple":
		*f = formatTable
	case formatJSON:
		*f = formatJSON
	default:
		return errors.New("expected table or json")
	}
	return nil
}

func (f *outputFormat) String() string { return string(*f) }

// Type implements pflag.Value.
func (f *outputFormat) Type() string { return "format" }
