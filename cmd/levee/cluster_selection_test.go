package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/snapshot"
	"levee.example/levee/internal/write/changes"
)

func TestCommandsWithTheEndpointsOfBothClustersDoNotTakeTheFormerSource(t *testing.T) {
	t.Parallel()
	source, target := membertest.StartCluster(t, 1)[0], membertest.StartCluster(t, 1)[0]
	path, endpoints := filepath.Join(t.TempDir(), "backup.db"), source.ClientURL+","+target.ClientURL
	response, err := target.NewClient().Put(t.Context(), "key", "value")
	require.NoError(t, err)
	fence := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT, MemberID: uint64(changes.NewFenceID(response.Header.ClusterId, 1))}
	maintenance := pb.NewMaintenanceClient(source.NewClient().ActiveConnection())
	// The fence closes the connections of clients, which can precede the response.
	require.Eventually(t, func() bool {
		_, err := maintenance.Alarm(t.Context(), fence)
		return err == nil
	}, time.Minute, 10*time.Millisecond)

	for _, listed := range []string{endpoints, source.ClientURL} {
		_, err = runCommand(t, "migrate", "fence", "--endpoints", listed)
		require.ErrorContains(t, err, "names the fenced source of a cutover")
	}
	_, err = runCommand(t, "migrate", "fence", "--endpoints", target.ClientURL)
	require.NoError(t, err)
	_, err = runCommand(t, "snapshot", "save", path, "--endpoints", endpoints)
	require.NoError(t, err)
	status, err := snapshot.GetStatus(t.Context(), path, nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, status.KeyCount)

	_, err = runCommand(t, "migrate", "unfence", "--endpoints", endpoints)
	require.ErrorContains(t, err, "list only the members of one cluster")
	_, err = runCommand(t, "migrate", "unfence", "--endpoints", target.ClientURL)
	require.NoError(t, err)
}

func TestCommandsDoNotUseAnEndpointWhoseClusterIsUnknown(t *testing.T) {
	t.Parallel()
	// It lacks the call Status of the probe, and would send its snapshot.
	unidentified, path, _ := startSimulatedEtcd(t, "")
	source := membertest.StartCluster(t, 1)[0]
	endpoints := unidentified.address + "," + source.ClientURL
	_, err := runCommand(t, "migrate", "fence", "--endpoints", endpoints)
	require.NoError(t, err)
	_, err = runCommand(t, "snapshot", "save", path, "--endpoints", endpoints)
	require.NoError(t, err)
	status, err := snapshot.GetStatus(t.Context(), path, nil)
	require.NoError(t, err)
	require.Equal(t, snapshot.FormatLevee, status.Format)

	_, err = runCommand(t, "migrate", "unfence", "--endpoints", endpoints)
	require.ErrorContains(t, err, "can belong to the fence's target")
}
