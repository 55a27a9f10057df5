package execute_test

import (
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/write/apply/applytest"
)

func TestTxnsWithManyEmptyRangesWaitForApply(t *testing.T) {
	t.Parallel()
	m := applytest.NewMember(t)
	putKeys(m, "many/", 3000)
	node := startBlockedTxns(t, m, newConditionalPut("many/", "many0", pb.Compare_VERSION), 1)
	compares := newConditionalPut("empty/", "empty0", pb.Compare_VERSION)
	compares.Compare = slices.Repeat(compares.Compare, 64)
	node.requireQueued(t, applytest.NewTxn(slices.Repeat([]*pb.RequestOp{applytest.WrapTxn(compares)}, 8)...))
	longPrefix := strings.Repeat("k", 8000)
	node.requireQueued(t, applytest.NewTxn(slices.Repeat([]*pb.RequestOp{applytest.NewDelete(longPrefix+"/", longPrefix+"0")}, 40)...))
	node.resumeProposals(t)
}
