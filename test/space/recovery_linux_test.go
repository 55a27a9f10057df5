package space

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestDocumentedRecoveryFreesAnyFullDisk")
	seedCount = flag.Uint64("seed-count", 4, "the number of seeds of TestDocumentedRecoveryFreesAnyFullDisk")
)

// workloadShape describes the writes that fill a disk.
type workloadShape struct {
	keySizeBytes, valueSizeBytes int
	hasCompressibleKeys          bool
	// Every leasedKeyInterval-th key has a lease, unless this is zero.
	leasedKeyInterval int
	// These fractions of the Txns put existing keys, with a new value and with ignore_value.
	overwriteFraction, ignoreValueFraction float64
	// isCompacted leaves no history for the recovery to free.
	isCompacted bool
}

func drawWorkloadShape(random *rand.Rand) workloadShape {
	drawSize := func(low, high float64) int { return int(low * math.Pow(high/low, random.Float64())) }
	return workloadShape{
		keySizeBytes: drawSize(30, 8000), valueSizeBytes: drawSize(1, 200_000) - 1, hasCompressibleKeys: random.IntN(3) == 0,
		leasedKeyInterval: []int{0, 0, 1, 3}[random.IntN(4)], isCompacted: random.IntN(2) == 0,
		overwriteFraction: 0.2 * float64(random.IntN(3)), ignoreValueFraction: 0.2 * float64(random.IntN(3)),
	}
}

// workload writes through one member, and knows the value of each key.
type workload struct {
	workloadShape
	*cluster
	writer client
	random *rand.Rand
	lease  clientv3.LeaseID
	// valueSeeds has an element for each key that was created. It is zero after the key's deletion.
	valueSeeds []uint64
}

func (c *cluster) startWorkload(shape workloadShape, random *rand.Rand) *workload {
	w := &workload{workloadShape: shape, cluster: c, writer: c.openClient(c.getFollower(1)), random: random}
	lease, err := w.writer.Grant(c.newContext(), 3600)
	require.NoError(c.t, err)
	w.lease = lease.ID
	return w
}

func generateBytes(seed uint64, sizeBytes int) string {
	var chachaSeed [32]byte
	binary.BigEndian.PutUint64(chachaSeed[:], seed)
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(chachaSeed).Read(data) // It never returns an error.
	return string(data)
}

func (w *workload) getKey(index int) string {
	prefix := formatKey(index)
	if w.hasCompressibleKeys {
		return prefix + strings.Repeat("x", w.keySizeBytes-len(prefix))
	}
	return prefix + generateBytes(uint64(index), w.keySizeBytes-len(prefix))
}

func (w *workload) getLease(index int) clientv3.LeaseID {
	if w.leasedKeyInterval == 0 || index%w.leasedKeyInterval != 0 {
		return clientv3.NoLease
	}
	return w.lease
}

// commitOperations repeats a Txn that is refused as retryable.
func (w *workload) commitOperations(operations ...clientv3.Op) (err error) {
	w.waitUntil("the Txn is admitted", func() bool {
		_, err = w.writer.Txn(w.newContext()).Then(operations...).Commit()
		return !errors.Is(err, rpctypes.ErrTooManyRequests)
	})
	return err
}

func (w *workload) writeBatch() error {
	keyCount := min(128, 1<<20/(w.keySizeBytes+w.valueSizeBytes))
	firstIndex, keepsValues := len(w.valueSeeds), false
	if choice := w.random.Float64(); firstIndex > 0 && choice < w.overwriteFraction+w.ignoreValueFraction {
		firstIndex, keepsValues = w.random.IntN(firstIndex-keyCount+1), choice < w.ignoreValueFraction
	}
	var operations []clientv3.Op
	var seeds []uint64
	for index := firstIndex; index < firstIndex+keyCount; index++ {
		if lease := clientv3.WithLease(w.getLease(index)); keepsValues {
			operations = append(operations, clientv3.OpPut(w.getKey(index), "", lease, clientv3.WithIgnoreValue()))
		} else {
			seeds = append(seeds, w.random.Uint64()|1)
			operations = append(operations, clientv3.OpPut(w.getKey(index), generateBytes(seeds[len(seeds)-1], w.valueSizeBytes), lease))
		}
	}
	if err := w.commitOperations(operations...); err != nil {
		return err
	}
	replacedCount := copy(w.valueSeeds[firstIndex:], seeds)
	w.valueSeeds = append(w.valueSeeds, seeds[replacedCount:]...)
	return nil
}

func (w *workload) writeUntilAlarm() {
	var err error
	for err == nil {
		err = w.writeBatch()
	}
	require.ErrorIs(w.t, err, rpctypes.ErrNoSpace)
}

func (w *workload) fillDisks() {
	w.writeUntilAlarm()
	for compactedKeyCount := 0; w.isCompacted && compactedKeyCount < len(w.valueSeeds); w.writeUntilAlarm() {
		compactedKeyCount = len(w.valueSeeds)
		w.writer.compactPhysically()
		w.writer.disarmAlarms()
	}
}

// deleteKeys deletes the keys from firstIndex to before endIndex.
func (w *workload) deleteKeys(firstIndex, endIndex int) error {
	err := w.commitOperations(clientv3.OpDelete(formatKey(firstIndex), clientv3.WithRange(formatKey(endIndex))))
	if err == nil {
		clear(w.valueSeeds[firstIndex:endIndex])
	}
	return err
}

func (w *workload) revokeLease() {
	_, err := w.writer.Revoke(w.newContext(), w.lease)
	require.NoError(w.t, err)
	for index := range w.valueSeeds {
		if w.getLease(index) != clientv3.NoLease {
			w.valueSeeds[index] = 0
		}
	}
}

// requireData reads the key count and a sample of the values from every member.
func (w *workload) requireData() {
	liveCount := 0
	for _, seed := range w.valueSeeds {
		liveCount += int(seed & 1)
	}
	for _, member := range w.GetMembers() {
		reader := w.openClient(member)
		reader.requireKeyCount(liveCount)
		for range 50 {
			index := w.random.IntN(len(w.valueSeeds))
			response, err := reader.Get(w.newContext(), w.getKey(index))
			require.NoError(w.t, err)
			require.Len(w.t, response.Kvs, int(w.valueSeeds[index]&1))
			for _, actual := range response.Kvs {
				require.Equal(w.t, generateBytes(w.valueSeeds[index], w.valueSizeBytes), string(actual.Value), "key %d", index)
			}
		}
	}
}

// requireRecovery runs the steps of docs/recovery.md that follow the deletion. The compaction waits for one member only.
func (w *workload) requireRecovery() {
	w.requireData()
	w.writer.compactPhysically()
	w.waitUntil("the alarm stays disarmed", func() bool {
		w.writer.disarmAlarms()
		for range 5 {
			time.Sleep(100 * time.Millisecond)
			if w.commitOperations(clientv3.OpPut("probe", "value")) != nil {
				return false
			}
		}
		return true
	})
	w.requireData()
}

func TestDocumentedRecoveryFreesAnyFullDisk(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			shape, memberCount, diskSizeBytes := drawWorkloadShape(random), 1+2*random.IntN(2), (96+random.IntN(64))<<20
			budget, revokesLease := []string{"128MiB", "2GiB"}[random.IntN(2)], random.IntN(2) == 0
			t.Logf("%+v memberCount=%d diskSizeBytes=%d budget=%s revokesLease=%t", shape, memberCount, diskSizeBytes, budget, revokesLease)
			w := startCluster(t, memberCount, diskSizeBytes, "--memory-budget="+budget).startWorkload(shape, random)
			w.fillDisks()
			w.requireData()
			if keyCount := len(w.valueSeeds); revokesLease && shape.leasedKeyInterval > 0 {
				w.revokeLease()
			} else {
				firstIndex := random.IntN(keyCount * 9 / 10)
				require.NoError(t, w.deleteKeys(firstIndex, firstIndex+keyCount/10))
			}
			w.requireRecovery()
		})
	}
}

func fillDisksWithKeys(t *testing.T, memberCount int, shape workloadShape) *workload {
	shape.keySizeBytes = 1000
	w := startCluster(t, memberCount, 128<<20).startWorkload(shape, rand.New(rand.NewPCG(1, 0)))
	w.fillDisks()
	return w
}

func TestDeletionThatDoesNotFitIsRefused(t *testing.T) {
	w := fillDisksWithKeys(t, 3, workloadShape{isCompacted: true})
	require.ErrorContains(t, w.deleteKeys(0, len(w.valueSeeds)), "database space exceeded: delete fewer keys at a time")
	require.NoError(t, w.deleteKeys(0, len(w.valueSeeds)/10))
	w.requireRecovery()
}

func TestLeaseOfAllKeysIsRevokedOnAFullDisk(t *testing.T) {
	w := fillDisksWithKeys(t, 1, workloadShape{leasedKeyInterval: 1, isCompacted: true})
	w.revokeLease()
	w.requireRecovery()
}

func TestUncopiedValuesLeaveTheReserveForRecovery(t *testing.T) {
	c := startCluster(t, 3, 128<<20, "--memory-budget=2GiB", "--value-copy-delay=1h")
	w := c.startWorkload(workloadShape{keySizeBytes: 30, valueSizeBytes: 50_000, overwriteFraction: 0.2}, rand.New(rand.NewPCG(1, 0)))
	w.fillDisks()
	// Defragment starts the copier.
	for _, member := range c.GetMembers() {
		_, err := w.writer.Defragment(c.newContext(), member.ClientURL)
		require.NoError(t, err)
	}
	require.NoError(t, w.deleteKeys(0, len(w.valueSeeds)/10))
	w.requireRecovery()
}

func TestReturningMemberReplaysARecoveryWithinItsDisk(t *testing.T) {
	const stepCount = 10
	w := fillDisksWithKeys(t, 3, workloadShape{isCompacted: true})
	w.requireData()
	stopped := w.getFollower(1)
	w.writer = w.openClient(w.GetMembers()[(stopped.Index+1)%3])
	require.NoError(t, stopped.Stop(w.newContext()))
	for step := range stepCount - 1 {
		w.waitUntil("both members have freed the previous deletion", func() bool {
			return w.deleteKeys(step*len(w.valueSeeds)/stepCount, (step+1)*len(w.valueSeeds)/stepCount) == nil
		})
		w.writer.compactPhysically()
	}
	require.NoError(t, stopped.Start())
	require.NoError(t, stopped.WaitUntilReady(w.newContext()))
	w.requireData()
}
