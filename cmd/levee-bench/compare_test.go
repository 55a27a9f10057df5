package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/compare"
)

func TestDataSetsTakeSizesWithUnits(t *testing.T) {
	dataSets, err := parseDataSets([]string{"20000x256B", " 500x3kB", "4x1KiB"})
	require.NoError(t, err)
	require.Equal(t, []compare.DataSet{
		{ObjectCount: 20000, MeanObjectSizeBytes: 256}, {ObjectCount: 500, MeanObjectSizeBytes: 3000}, {ObjectCount: 4, MeanObjectSizeBytes: 1024},
	}, dataSets)
}

func TestCompareRefusesBadArguments(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"must follow --":         {"etcd"},
		"the baseline's command": {"--", "--", "levee"},
		`data set "3kB"`:         {"--data-sets=3kB", "--", "etcd"},
		`row "puts"`:             {"--rows=puts", "--", "etcd", "--", "levee"},
	} {
		command := newRootCommand()
		command.SetErr(io.Discard)
		command.SetArgs(append([]string{"compare"}, arguments...))
		require.ErrorContains(t, command.ExecuteContext(t.Context()), expected)
	}
}
