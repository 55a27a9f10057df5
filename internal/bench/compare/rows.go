package compare

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/workload"
)

const (
	restartRowName = "restart"

	listPageSize = 500
	// largeRequestClientCount is the concurrency of the rows with ranges or large values.
	largeRequestClientCount = 16
	// batchClientCount is the concurrency of the rows whose requests change many keys.
	batchClientCount = 64
	// gatewayClientCount is the concurrency of the rows in which each request needs a connection of its own.
	gatewayClientCount = 128
)

// operationRow is one measurement on a loaded cluster.
type operationRow struct {
	name string
	// unit is what the row counts per second.
	unit    string
	measure func(context.Context, *session) (Measurement, error)
	// hasLimit means that package emptyserver answers the row's requests.
	hasLimit bool
	// isIndependent means that the row uses no key of the data set. It runs only
	// on the first data set, after the history has been verified.
	isIndependent bool
}

func newRow(name, unit string, measure func(context.Context, *session) (Measurement, error)) operationRow {
	return operationRow{name: name, unit: unit, measure: measure}
}

func (r operationRow) addLimit() operationRow {
	r.hasLimit = true
	return r
}

// getOperationRows returns the rows in the order of their execution. The reads
// come first, so that both servers have the same history for them.
func getOperationRows() []operationRow {
	type sessionOperation func(*session, context.Context, *clientv3.Client) error
	bindOperation := func(s *session, send sessionOperation) operation {
		return func(ctx context.Context, client *clientv3.Client) error { return send(s, ctx, client) }
	}
	const allClients = math.MaxInt
	newReadRow := func(name string, maxClientCount int, send sessionOperation) operationRow {
		return newRow(name, "requests", func(ctx context.Context, s *session) (Measurement, error) {
			return s.measureReads(ctx, func() (tally, error) {
				return s.runForRowDuration(ctx, min(maxClientCount, s.ClientCount), bindOperation(s, send))
			})
		})
	}
	newWriteRow := func(name string, maxClientCount int, send sessionOperation) operationRow {
		return newRow(name, "requests", func(ctx context.Context, s *session) (Measurement, error) {
			return s.measureClosedLoop(ctx, min(maxClientCount, s.ClientCount), bindOperation(s, send))
		})
	}
	newListRow := func(name string, pageSize int) operationRow {
		return newRow(name, "keys", func(ctx context.Context, s *session) (Measurement, error) { return s.measureLoneLists(ctx, pageSize) })
	}
	newIndependentRow := func(name, unit string, measure func(context.Context, *session) (Measurement, error)) operationRow {
		return operationRow{name: name, unit: unit, measure: measure, isIndependent: true}
	}
	return []operationRow{
		newReadRow("get-one-client", 1, (*session).getSkewedKey),
		newReadRow("get-serializable-one-client", 1, (*session).getSkewedKeySerializably).addLimit(),
		newReadRow("get", allClients, (*session).getSkewedKey),
		newReadRow("get-auth", allClients, (*session).getSkewedKey).addAuth(),
		newReadRow("get-gateway", gatewayClientCount, (*session).getSkewedKey).addGateway(),
		newReadRow("get-serializable", allClients, (*session).getSkewedKeySerializably).addLimit(),
		newReadRow("get-uniform", allClients, (*session).getUniformKey),
		newReadRow("get-txn", allClients, (*session).getKeysInTxn),
		newReadRow("count", largeRequestClientCount, (*session).countPrefix),
		newReadRow("list-small", largeRequestClientCount, (*session).listSmallRange).addLimit(),
		newReadRow("list-keys-only", largeRequestClientCount, (*session).listNamespaceKeys),
		newReadRow("list-sorted", largeRequestClientCount, (*session).listNewestKeys),
		newListRow("list-stream", 0),
		newListRow("list-unary", math.MaxInt32),
		newListRow("list-pages", listPageSize),
		newRow("list-small-in-storm", "requests", measureSmallListsInStorm),
		newWriteRow("put-one-client", 1, (*session).putObject),
		newWriteRow("put", allClients, (*session).putObject).addLimit(),
		newWriteRow("put-auth", allClients, (*session).putObject).addAuth(),
		newWriteRow("put-gateway", gatewayClientCount, (*session).putObject).addGateway(),
		newWriteRow("txn", allClients, (*session).swapObject),
		newRow("put-watched", "requests", measureWatchedWrites),
		newRow("watch-fan-out", "events", measureFanOut),
		newRow("watch-catch-up", "events", measureWatchCatchUp),
		newReadRow("get-old-revision", allClients, (*session).getOldVersion),
		newRow(restartRowName, "restarts", measureRestarts),

		newIndependentRow("watch-create", "watches", measureWatchCreations).addLimit(),
		newIndependentRow("lease-renew-once", "requests", measureUnaryRenewals).addLimit(),
		newIndependentRow("lease-renew", "requests", measureStreamedRenewals).addLimit(),
		newIndependentRow("authenticate", "requests", measureAuthentications).addAuth(),
		newIndependentRow("lease-revoke", "requests", measureRevocations),
		newIndependentRow("lease-expiry", "leases", measureExpiry),
		newIndependentRow("lease-grant", "requests", measureGrants),
		newIndependentRow("delete", "keys", measureKeyDeletions),
		newIndependentRow("delete-range", "keys", measureGroupDeletions),
		newIndependentRow("delete-prefix", "keys", measurePrefixDeletion),
		newIndependentRow("txn-batch", "requests", measureBatchedWrites),
		newIndependentRow("get-large", "requests", measureLargeReads),
		newIndependentRow("put-large", "requests", measureLargeWrites),
	}
}

// GetOperationRowNames returns the names of the rows that run on a loaded cluster.
func GetOperationRowNames() (names []string) {
	for _, row := range getOperationRows() {
		names = append(names, row.name)
	}
	return names
}

// sendWrite returns the revision in the response's header.
func (s *session) sendWrite(ctx context.Context, client *clientv3.Client, write workload.Write) (revision int64, err error) {
	record, _, err := s.sender.SendWrite(ctx, client, write, s.modRevisions[write.KeyIndex].Load())
	s.addWrite(record)
	return record.Revision, err
}

func (s *session) putObject(ctx context.Context, client *clientv3.Client) error {
	_, err := s.sendWrite(ctx, client, s.objectWrites.takeWrite())
	return err
}

// swapObject sends a compare-and-swap, which reads the key if it loses a race.
func (s *session) swapObject(ctx context.Context, client *clientv3.Client) error {
	write := s.objectWrites.takeWrite()
	write.IsConditional = true
	_, err := s.sendWrite(ctx, client, write)
	return err
}

// measureRestarts measures the time from SIGKILL of a follower, or of the only
// member, until it serves a linearizable read.
func measureRestarts(ctx context.Context, s *session) (Measurement, error) {
	leader, err := s.members.FindLeader(ctx)
	if err != nil {
		return Measurement{}, err
	}
	members := s.members.GetMembers()
	member := members[(slices.Index(members, leader)+1)%len(members)]
	measurement, err := s.measureTask(ctx, func() (tally, error) {
		return s.runOnce(ctx, func(ctx context.Context) error {
			if err := errors.Join(member.Kill(), member.Start()); err != nil {
				return err
			}
			return member.WaitUntilReady(ctx)
		})
	})
	if err != nil {
		return Measurement{}, err
	}
	// gRPC's reconnection backoff would keep the next row's requests off the member.
	for _, client := range s.connections {
		client.ActiveConnection().ResetConnectBackoff()
	}
	return measurement, wait.SleepFor(ctx, min(s.RowDuration, 500*time.Millisecond))
}
