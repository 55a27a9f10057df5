package mvcc_test

import (
	"fmt"
	"testing"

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
