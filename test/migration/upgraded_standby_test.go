package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/membertest"
	"levee.example/levee/internal/transfer/changes"
)

// Without that record, a reload deletes the writes that the source has lost.
func TestStandbyRecordsItsSourcesHistoryAfterAnUpgradeDuringTheSession(t *testing.T) {
	t.Parallel()
	source, target, binary := membertest.StartCluster(t, 1)[0], startProcessCluster(t, "levee-0.4.0", 1), membertest.BuildBinary(t)
	newMigrator(t, binary, []string{source.ClientURL}, target.endpoints).startUntil("following the source")
	earlier := target.processes[0]
	earlier.kill()
	startProcess(t, append([]string{binary}, earlier.command.Args[1:]...)...)
	connection := target.members[0].NewClient().ActiveConnection()
	require.Eventually(t, func() bool {
		response := &wrapperspb.BytesValue{}
		if connection.Invoke(t.Context(), changes.FullMethodName, wrapperspb.Bytes(changes.Request{}.AppendTo(nil)), response) != nil {
			return false
		}
		status, err := changes.DecodeStatus(response.Value)
		return err == nil && status.SourceHistoryID != 0
	}, waitTimeout, pollInterval)
}
