package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
)

func TestCommandsWithTheEndpointsOfBothClustersDoNotTakeTheStandbyForTheSource(t *testing.T) {
	t.Parallel()
	source, standby := membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1)[0]
	connection := standby.NewClient().ActiveConnection()
	for _, request := range []changes.Request{
		{Header: changes.Header{Action: changes.StartSession, SourceClusterID: 1}},
		{Header: changes.Header{Action: changes.AppendBatch, Session: 1}, Batch: changes.Batch(nil).Append(changes.Change{Kind: changes.EndSnapshot, Revision: 1})},
	} {
		// A new cluster refuses a session until it has format version 4.
		require.Eventually(t, func() bool {
			return connection.Invoke(t.Context(), changes.FullMethodName, wrapperspb.Bytes(request.AppendTo(nil)), &wrapperspb.BytesValue{}) == nil
		}, time.Minute, 10*time.Millisecond)
	}
	response, err := source.NewClient().Put(t.Context(), "key", "value")
	require.NoError(t, err)
	path, endpoints := filepath.Join(t.TempDir(), "backup.db"), standby.ClientURL+","+source.ClientURL
	_, err = runCommand(t, "snapshot", "save", path, "--endpoints", endpoints)
	require.NoError(t, err)
	status, err := snapshot.GetStatus(t.Context(), path, nil)
	require.NoError(t, err)
	require.EqualValues(t, response.Header.Revision, status.Revision)

	_, err = runCommand(t, "migrate", "fence", "--endpoints", endpoints)
	require.ErrorContains(t, err, "names a standby")

	source.Stop()
	output, err := runCommand(t, "snapshot", "save", path, "--endpoints", endpoints)
	require.NoError(t, err)
	require.Contains(t, output, standby.ClientURL+" is a standby of cluster 1")
}
