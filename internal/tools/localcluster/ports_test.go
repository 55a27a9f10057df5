package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeptDirectoryKeepsItsPorts(t *testing.T) {
	options := Options{Command: []string{"true"}, MemberCount: 3, DataDirectory: t.TempDir(), KeepsPorts: true}
	first, err := New(options)
	require.NoError(t, err)
	expectedEndpoints := first.GetEndpoints()
	require.NoError(t, first.Close())

	// A parallel test can reserve one of the ports in between.
	if second, err := New(options); err != nil {
		require.ErrorContains(t, err, "is not available")
	} else {
		require.Equal(t, expectedEndpoints, second.GetEndpoints())
		require.NoError(t, second.Close())
	}

	options.FirstClientPort = 1
	_, err = New(options)
	require.ErrorContains(t, err, "needs its former port")
}
