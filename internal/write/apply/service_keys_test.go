package apply_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
)

const tableServiceKeys mvcc.Table = 16

func encodeTxnWithRole(role apply.TxnRole, compare *pb.Compare, success *pb.RequestOp) []byte {
	request := &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: []*pb.RequestOp{success}, Failure: []*pb.RequestOp{applytest.NewRange(string(compare.Key), 0)}}
	summary := apply.SummarizeTxn(request)
	summary.SetRole(role)
	return apply.EncodeTxnCommand(request, summary)
}

func encodeServiceKeyCreation(key string, id mvcc.LeaseID) []byte {
	return encodeTxnWithRole(apply.CreateServiceKey, applytest.NewModCompare(key, 0), applytest.NewLeasedPut(key, id))
}

func encodeMutexTxn(key string, id mvcc.LeaseID) []byte {
	return encodeTxnWithRole(0, &pb.Compare{Key: []byte(key), Target: pb.Compare_CREATE}, applytest.NewLeasedPut(key, id))
}

func countServiceRows(t *testing.T, m *applytest.Member) (rowCount int) {
	require.NoError(t, m.Store.VisitRecords(tableServiceKeys, func(_, _ []byte) bool {
		rowCount++
		return true
	}))
	return rowCount
}

func TestServiceKeysFollowTheirModel(t *testing.T) {
	t.Parallel()
	const nameCount = 12
	m, random, leaseIDs := applytest.NewMember(t), rand.New(rand.NewPCG(1, 0)), []mvcc.LeaseID{0xab, -0xcd}
	for _, id := range leaseIDs {
		m.RequireGrant(id)
	}
	// isServiceKey has an element for each live key.
	isServiceKey := map[string]bool{}
	for step := range 2000 {
		id := leaseIDs[random.IntN(len(leaseIDs))]
		key := fmt.Sprintf("%02d/%x", random.IntN(nameCount), int64(id))
		_, exists := isServiceKey[key]
		var command []byte
		var expectedRejection error
		switch action := random.IntN(8); {
		case action < 3:
			command, isServiceKey[key] = encodeServiceKeyCreation(key, id), isServiceKey[key] || !exists
		case action == 3:
			command, isServiceKey[key] = encodeMutexTxn(key, id), false
		case action == 4:
			if command = encodeTestTxn(applytest.NewTxn(applytest.NewLeasedPut(key, id))); !exists {
				isServiceKey[key] = false
			}
		case action == 5:
			command = encodeTestTxn(applytest.NewTxn(applytest.NewDelete(key, key+"0")))
			delete(isServiceKey, key)
		default:
			isLeased := &pb.Compare{Key: []byte(key), Target: pb.Compare_LEASE, Result: pb.Compare_NOT_EQUAL}
			if command = encodeTxnWithRole(apply.DeleteServiceKey, isLeased, applytest.NewDelete(key, "")); isServiceKey[key] {
				delete(isServiceKey, key)
			} else {
				expectedRejection = apply.ErrNotServiceKey
			}
		}
		result, err := m.Propose(t.Context(), command)
		require.NoError(t, err)
		if applied, isApplied := result.(*apply.TxnResult); isApplied {
			applied.Release()
			result = nil
		}
		require.Equal(t, any(expectedRejection), result, "step=%d key=%s", step, key)
		// Each key has two rows, and the queue two more.
		require.LessOrEqual(t, countServiceRows(t, m), 2*(2*nameCount*len(leaseIDs))+2, "step=%d", step)
	}

	commands := [][]byte{encodeTestTxn(applytest.NewTxn(applytest.NewDelete("\x00", "\x00")))}
	for range 4 * nameCount {
		commands = append(commands, encodeServiceKeyCreation("last/ab", 0xab), commands[0])
	}
	require.NoError(t, m.Applier.Apply([]consensus.CommittedEntry{m.AppendEntry(false, commands...)}))
	require.Equal(t, 4, countServiceRows(t, m))

	batched := applytest.NewMember(t)
	var entries []consensus.CommittedEntry
	for _, command := range m.Commands {
		entries = append(entries, batched.AppendEntry(false, command))
	}
	require.NoError(t, batched.Applier.Apply(append(entries, batched.AppendEntry(false, commands...))))
	require.Equal(t, m.Store.GetStateHash(), batched.Store.GetStateHash())
}

// Members of earlier releases apply these commands too.
func TestMutexWithoutAServiceKeyWritesNoRecord(t *testing.T) {
	m := applytest.NewMember(t)
	m.RequireGrant(1)
	var hashes [2]mvcc.StateHash
	for index := range hashes {
		require.NoError(t, m.Applier.Apply([]consensus.CommittedEntry{m.AppendEntry(false, encodeMutexTxn("name/1", 1))}))
		hashes[index] = m.Store.GetStateHash()
	}
	require.Equal(t, hashes[0], hashes[1])
	require.Zero(t, countServiceRows(t, m))
}

// BenchmarkApplyLockAndUnlock creates and deletes one key in each iteration, beside 1,000 others.
func BenchmarkApplyLockAndUnlock(b *testing.B) {
	const keyCount, batchKeyCount = 1000, 16
	for kind, encodeCreation := range map[string]func(string, mvcc.LeaseID) []byte{"Mutex": encodeMutexTxn, "Lock": encodeServiceKeyCreation} {
		b.Run(kind, func(b *testing.B) {
			m := applytest.NewMember(b)
			m.RequireGrant(1)
			var entries []consensus.CommittedEntry
			for first := 0; first < b.N; first += batchKeyCount {
				var commands [][]byte
				for index := first; index < first+batchKeyCount; index++ {
					release := applytest.NewTxn(applytest.NewDelete(fmt.Sprintf("%d/1", index-keyCount), ""))
					commands = append(commands, encodeCreation(fmt.Sprintf("%d/1", index), 1), encodeTestTxn(release))
				}
				entries = append(entries, m.AppendEntry(false, commands...))
			}
			b.ResetTimer()
			for index := range entries {
				require.NoError(b, m.Applier.Apply(entries[index:index+1]))
			}
		})
	}
}
