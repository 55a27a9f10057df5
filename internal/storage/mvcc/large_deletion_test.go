package mvcc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/storage/mvcc/mvcctest"
)

func TestLargeDeletionLeavesNoCachedVersion(t *testing.T) {
	f := mvcctest.New(t, mvcctest.Options{Store: mvcc.Options{IndexBytes: 1 << 20}})
	var puts []mvcctest.Operation
	for number := range 2000 {
		puts = append(puts, mvcctest.NewPut(fmt.Appendf(nil, "%04d", number), []byte("value")))
	}
	f.ApplyBatch(puts, []mvcctest.Operation{mvcctest.NewDeleteRange(mvcc.KeyRange{Start: []byte("0010")})}, puts[len(puts)-1:], puts)
	requireEqualToModel(t, f.Store, f.Model)
}

func TestRepeatedLargeDeletionExaminesNoKey(t *testing.T) {
	f := mvcctest.New(t, mvcctest.Options{})
	var puts []mvcctest.Operation
	for number := range 2000 {
		puts = append(puts, mvcctest.NewPut(fmt.Appendf(nil, "%04d", number), []byte("value")))
	}
	f.Apply(puts...)
	deleteRange := func(key, rangeEnd string) {
		keyRange := mvcc.NewKeyRange([]byte(key), []byte(rangeEnd))
		f.Apply(mvcctest.NewDeleteRange(keyRange))
		f.Put("0000", "outside the range")
		f.Apply(mvcctest.NewDeleteRange(mvcc.NewKeyRange([]byte("0000"), []byte("0005"))))
		require.Zero(t, mvcc.CountExaminedKeys(t, f.Store, keyRange))
		requireEqualToModel(t, f.Store, f.Model)
	}
	deleteRange("0100", "1900")
	f.Put("0100", "inside the range")
	deleteRange("0100", "1900")
	deleteRange("0099", "1900")
	deleteRange("0099", "1901")
	deleteRange("0099", "\x00")
}
