package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"levee.example/levee/internal/server/member/membertest"
)

// startSmallMemberWithValue stores a value under "key", lowers the budget to 128 MiB, and returns a client.
func startSmallMemberWithValue(t *testing.T, valueSizeBytes int) *clientv3.Client {
	member := membertest.StartCluster(t, 1, "--memory-budget=2GiB", "--max-request-bytes=17MiB")[0]
	writer, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientURL}, MaxCallSendMsgSize: 2 * valueSizeBytes, Logger: zap.NewNop()})
	require.NoError(t, err)
	_, err = writer.Put(t.Context(), "key", strings.Repeat("v", valueSizeBytes))
	require.NoError(t, err)
	// This copies the value, so the next start need not load its log entry.
	_, err = writer.Defragment(t.Context(), member.ClientURL)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	member.Stop()
	member.Arguments = append(member.Arguments, "--memory-budget=128MiB", "--max-request-bytes=1MiB")
	member.Start()
	member.WaitUntilReady()
	return member.NewClient()
}

func TestValueAboveTheSendPoolStatesTheBudgetThatItNeeds(t *testing.T) {
	t.Parallel()
	// The smaller budget can read this from the store, but cannot send it.
	_, err := startSmallMemberWithValue(t, 12<<20).Get(t.Context(), "key", clientv3.WithSerializable())
	require.ErrorContains(t, err, "raise --memory-budget")
}

func TestWriteWhosePreviousValueCannotBeReadReportsThatItWasApplied(t *testing.T) {
	t.Parallel()
	// This exceeds what a client can read in the smaller budget.
	client := startSmallMemberWithValue(t, 16<<20)
	_, err := client.Get(t.Context(), "key")
	require.ErrorContains(t, err, "raise --memory-budget")
	_, deleteError := client.Delete(t.Context(), "key", clientv3.WithPrevKV())
	response, err := client.Get(t.Context(), "key")
	require.NoError(t, err)
	require.Empty(t, response.Kvs)
	require.ErrorContains(t, deleteError, "levee: the request was applied, but")
	require.ErrorContains(t, deleteError, "raise --memory-budget")
}
