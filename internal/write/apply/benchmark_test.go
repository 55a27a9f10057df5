package apply_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
)

func formatHeartbeatKey(index int) string {
	return fmt.Sprintf("/registry/leases/kube-node-lease/node-%08d", index)
}

func formatHeartbeatValue(sizeBytes int) string {
	var value strings.Builder
	for index := 0; value.Len() < sizeBytes; index++ {
		fmt.Fprintf(&value, `{"field%d":"%x"},`, index%7, index*2654435761)
	}
	return value.String()[:sizeBytes]
}

func BenchmarkValidateAndEncodeCompareAndSwap(b *testing.B) {
	for _, sizeBytes := range []int{300, 3000} {
		b.Run(fmt.Sprintf("value=%d", sizeBytes), func(b *testing.B) {
			request := applytest.NewCompareAndSwap(formatHeartbeatKey(1), 123_456_789, formatHeartbeatValue(sizeBytes))
			b.ReportAllocs()
			for b.Loop() {
				if err := apply.ValidateTxn(request, applytest.MaxOperationCount); err != nil {
					b.Fatal(err)
				}
				encodeTestTxn(request)
			}
			b.ReportMetric(float64(len(encodeTestTxn(request))), "bytes/command")
		})
	}
}

// BenchmarkApplyCompareAndSwap includes the store's work. Every compare succeeds.
func BenchmarkApplyCompareAndSwap(b *testing.B) {
	const keyCount, batchCommandCount = 10_000, 32
	for _, isLocal := range []bool{false, true} {
		b.Run(fmt.Sprintf("local=%t", isLocal), func(b *testing.B) {
			m, value := applytest.NewMember(b), formatHeartbeatValue(300)
			var entries []consensus.CommittedEntry
			for first := 0; first < b.N; first += batchCommandCount {
				var commands [][]byte
				for index := first; index < min(first+batchCommandCount, b.N); index++ {
					previousRevision := int64(0)
					if index >= keyCount {
						previousRevision = int64(index - keyCount + 2)
					}
					commands = append(commands, encodeTestTxn(applytest.NewCompareAndSwap(formatHeartbeatKey(index%keyCount), previousRevision, value)))
				}
				entries = append(entries, m.AppendEntry(isLocal, commands...))
			}
			b.ReportAllocs()
			b.ResetTimer()
			for index := range entries {
				if err := m.Applier.Apply(entries[index : index+1]); err != nil {
					b.Fatal(err)
				}
			}
			current, _ := m.Store.GetRevisions()
			require.EqualValues(b, b.N+1, current)
		})
	}
}
