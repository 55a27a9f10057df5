package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
)

func TestPaddedNumberIsDecimal(t *testing.T) {
	t.Parallel()
	var revision mvcc.Revision
	command := &cobra.Command{}
	addRevisionFlag(command, &revision, "")
	require.NoError(t, command.ParseFlags([]string{"--revision", "0000000000000000025"}))
	require.EqualValues(t, 25, revision)
	for _, text := range []string{"-1", "4294967296", "0x10", ""} {
		require.Error(t, newDecimalFlag(new(uint32)).Set(text), text)
	}
}
