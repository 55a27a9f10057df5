package scan

import (
	"bytes"
	"cmp"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"levee.example/levee/internal/storage/mvcc"
)

const noLimit = math.MaxInt64

// A query says which key-values of a range a response contains, and in which order.
type query struct {
	keyRange mvcc.KeyRange
	// field is the number of the response's key-value field.
	field protowire.Number
	omit  mvcc.Omissions
	// limit applies after filtering and sorting. candidateLimit applies after filtering, in the order of the walk.
	limit, candidateLimit int64
	isCountOnly           bool
	// isContinuation marks a request with an explicit revision, like every page after the first.
	isContinuation bool
	// isPage marks a Range or RangeStream in key order with a limit.
	isPage bool
	filter revisionFilter
	order  sortOrder
	// isReversed selects descending key order, which needs no sort. order is then zero.
	isReversed bool
	// isDifference marks a stream of all keys from filter.minMod on, in key order, which a changeTable can serve.
	isDifference bool
	// isWholeStream marks a cacheable stream without a limit or a revision. Above one block, it needs no exact size.
	isWholeStream bool
}

// A revisionFilter has inclusive bounds; zero is no bound.
type revisionFilter struct{ minMod, maxMod, minCreate, maxCreate int64 }

// The zero sortOrder is ascending by key.
type sortOrder struct {
	target       pb.RangeRequest_SortTarget
	isDescending bool
}

func newRangeQuery(request *pb.RangeRequest) query {
	q := query{
		keyRange: mvcc.NewKeyRange(request.Key, request.RangeEnd), field: rangePairsField,
		limit: noLimit, candidateLimit: noLimit, isCountOnly: request.CountOnly, isContinuation: request.Revision > 0,
		filter: revisionFilter{request.MinModRevision, request.MaxModRevision, request.MinCreateRevision, request.MaxCreateRevision},
		order:  sortOrder{request.SortTarget, request.SortOrder == pb.RangeRequest_DESCEND},
	}
	if q.isReversed = q.order == (sortOrder{pb.RangeRequest_KEY, true}); q.isReversed {
		q.order = sortOrder{}
	}
	if request.KeysOnly {
		// etcd reads only its index in this case, and that has no lease.
		q.omit = mvcc.OmitValue | mvcc.OmitLease
		if request.SortTarget == pb.RangeRequest_VALUE {
			q.omit = mvcc.OmitValue
		}
	}
	if request.Limit > 0 && request.Limit < noLimit {
		q.limit = request.Limit
		if !q.isSorted() {
			q.candidateLimit = q.limit
		} else if request.SortOrder == pb.RangeRequest_NONE && !q.isFiltered() {
			// With a sort target but no order, etcd sorts only the first limit+1 keys.
			q.candidateLimit = q.limit + 1
		}
	}
	return q
}

func (q *query) isSorted() bool   { return q.order != sortOrder{} }
func (q *query) isFiltered() bool { return q.filter != revisionFilter{} }

// isCacheable reports whether the result is a contiguous part of the cache's blocks.
func (q *query) isCacheable() bool {
	return !q.isSorted() && !q.isReversed && !q.isFiltered() && q.omit == 0 && q.field == rangePairsField
}

func (f *revisionFilter) matchesVersion(version *mvcc.Version) bool {
	isWithin := func(revision mvcc.Revision, minimum, maximum int64) bool {
		return int64(revision) >= minimum && (maximum == 0 || int64(revision) <= maximum)
	}
	return isWithin(version.Sequence.Revision, f.minMod, f.maxMod) && isWithin(version.CreateRevision, f.minCreate, f.maxCreate)
}

// compareVersions is a total order on the versions of one read point: ties are
// in key order. The values are used only if the target is VALUE.
func (o sortOrder) compareVersions(a, b *mvcc.Version, aValue, bValue []byte) int {
	var result int
	switch o.target {
	case pb.RangeRequest_KEY:
		result = bytes.Compare(a.Key, b.Key)
	case pb.RangeRequest_VERSION:
		result = cmp.Compare(a.VersionNumber, b.VersionNumber)
	case pb.RangeRequest_CREATE:
		result = cmp.Compare(a.CreateRevision, b.CreateRevision)
	case pb.RangeRequest_MOD:
		result = cmp.Compare(a.Sequence.Revision, b.Sequence.Revision)
	case pb.RangeRequest_VALUE:
		result = bytes.Compare(aValue, bValue)
	}
	switch {
	case result == 0:
		return bytes.Compare(a.Key, b.Key)
	case o.isDescending:
		return -result
	}
	return result
}
