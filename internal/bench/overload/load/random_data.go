package load

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	randomRoot = KeyRoot + "random/"
	// maxKeyPaddingBytes leaves room for a key's prefix and index within the default limit of 8 KiB.
	maxKeyPaddingBytes = 8<<10 - 64
	// maxValueBytes leaves room for the three keys of the request of putRows.
	maxValueBytes    = largeValueBytes - 24<<10
	maxTableKeyCount = 200_000
	// valueOffsetCount is the number of offsets in dataSet.content at which a value can start.
	valueOffsetCount = 1 << 20
)

// generator draws the parameters of a round.
type generator struct{ *rand.Rand }

func newGenerator(seed, sequence uint64) generator {
	return generator{rand.New(rand.NewPCG(seed, sequence))}
}

func (g generator) drawOneIn(count int) bool { return g.IntN(count) == 0 }

// drawSize returns a number from 1 to limit. It is log-uniform, except that
// one in four is in the top eighth, because faults are found at the limits.
func (g generator) drawSize(limit int) int {
	if limit = max(limit, 1); g.drawOneIn(4) {
		return limit - g.IntN(limit/8+1)
	}
	return min(limit, int(math.Pow(float64(limit+1), g.Float64())))
}

// table is a sequence of keys with one distribution of sizes.
type table struct {
	prefix                             string
	keyCount, paddingBytes, valueBytes int
	// sharesPadding makes the keys differ only at their ends.
	sharesPadding bool
	// variesSizes makes paddingBytes and valueBytes limits, below which each key draws its own sizes.
	variesSizes, hasLease bool
}

func drawTable(random generator, prefix string, maxSizeBytes int) *table {
	t := &table{
		prefix: prefix, paddingBytes: random.drawSize(maxKeyPaddingBytes) - 1, valueBytes: random.drawSize(maxValueBytes>>(8*random.IntN(2))) - 1,
		sharesPadding: random.drawOneIn(2), variesSizes: random.drawOneIn(3), hasLease: random.drawOneIn(5),
	}
	t.keyCount = random.drawSize(min(maxTableKeyCount, maxSizeBytes/t.getRowSizeBytes()))
	return t
}

func (t *table) getRowSizeBytes() int { return len(t.prefix) + 8 + t.paddingBytes + t.valueBytes }

func (t *table) String() string {
	return fmt.Sprintf("%d keys of %d bytes with values of %d (shared padding %t, varied sizes %t, lease %t)",
		t.keyCount, t.getRowSizeBytes()-t.valueBytes, t.valueBytes, t.sharesPadding, t.variesSizes, t.hasLease)
}

// row is a key and its value, without their bytes.
type row struct {
	table                           *table
	index, paddingBytes, valueBytes int
	// revision is set when the key has been written.
	revision int64
}

func (t *table) getRow(index int) row {
	result := row{table: t, index: index, paddingBytes: t.paddingBytes, valueBytes: t.valueBytes}
	if t.variesSizes {
		random := newGenerator(uint64(t.keyCount), uint64(index))
		if result.valueBytes = random.drawSize(t.valueBytes+1) - 1; !t.sharesPadding {
			result.paddingBytes = random.drawSize(t.paddingBytes+1) - 1
		}
	}
	return result
}

// dataSet is the model of a round's keys. Those of rows are written once, before the
// clients start, so each read of them has one right answer. The clients write to
// mutable. Every value is a function of its key and its length.
type dataSet struct {
	tables  []*table
	mutable *table
	// rows is in key order.
	rows    []row
	content []byte
	leaseID int64
	// The rows have the revisions after startRevision, up to loadedRevision.
	startRevision, loadedRevision int64
}

func drawDataSet(random generator, roundIndex int, budgetBytes int64) *dataSet {
	d := &dataSet{content: make([]byte, valueOffsetCount+largeValueBytes), leaseID: int64(roundIndex + 1)}
	symbolCount := 1 + random.drawSize(255)
	for index := range d.content {
		d.content[index] = byte(random.IntN(symbolCount))
	}
	prefix, tableCount := fmt.Sprintf("%s%d/", randomRoot, roundIndex), 1+random.IntN(3)
	for tableIndex := range tableCount {
		t := drawTable(random, fmt.Sprintf("%s%d/", prefix, tableIndex), int(budgetBytes)*3/4/tableCount)
		// Few faults need no data, so the first table is the largest of three.
		for range 2 {
			if other := drawTable(random, t.prefix, int(budgetBytes)*3/4/tableCount); tableIndex == 0 && other.keyCount*(other.getRowSizeBytes()+1000) > t.keyCount*(t.getRowSizeBytes()+1000) {
				t = other
			}
		}
		d.addTable(t)
	}
	d.mutable = drawTable(random, prefix+"mutable/", int(budgetBytes)/4)
	return d
}

func (d *dataSet) addTable(t *table) {
	d.tables = append(d.tables, t)
	for index := range t.keyCount {
		d.rows = append(d.rows, t.getRow(index))
	}
}

func (d *dataSet) formatKey(r row) []byte {
	if r.table.sharesPadding {
		return fmt.Appendf(nil, "%s%s%08d", r.table.prefix, d.content[:r.paddingBytes], r.index)
	}
	return fmt.Appendf(nil, "%s%08d%s", r.table.prefix, r.index, d.content[r.index*4099%valueOffsetCount:][:r.paddingBytes])
}

func (d *dataSet) getValue(key []byte, sizeBytes int) []byte {
	return d.content[crc32.ChecksumIEEE(key)%valueOffsetCount:][:min(sizeBytes, largeValueBytes)]
}

func (d *dataSet) newPutRequest(r row) *pb.PutRequest {
	request := &pb.PutRequest{Key: d.formatKey(r)}
	if request.Value = d.getValue(request.Key, r.valueBytes); r.table.hasLease {
		request.Lease = d.leaseID
	}
	return request
}

func (d *dataSet) verifyRow(actual *mvccpb.KeyValue, r row, isKeyOnly bool) error {
	expected := d.newPutRequest(r)
	if isKeyOnly {
		// etcd also omits the lease, unless it sorts by value.
		expected.Value, expected.Lease = nil, actual.GetLease()
	}
	if !bytes.Equal(actual.GetKey(), expected.Key) || !bytes.Equal(actual.Value, expected.Value) || actual.Lease != expected.Lease ||
		actual.CreateRevision != r.revision || actual.ModRevision != r.revision || actual.Version != 1 {
		return newWrongAnswer("received key %.60q with %d bytes at revision %d, expected key %d of %q with %d bytes at revision %d",
			actual.GetKey(), len(actual.GetValue()), actual.GetModRevision(), r.index, r.table.prefix, len(expected.Value), r.revision)
	}
	return nil
}

// selectRows returns the answer to request, whose key range holds rows.
func (d *dataSet) selectRows(rows []row, request *pb.RangeRequest) (selected []row, hasMore bool) {
	if request.CountOnly {
		return nil, false
	}
	minRevision, maxRevision := max(request.MinModRevision, request.MinCreateRevision), cmp.Or(request.MaxModRevision, request.MaxCreateRevision, math.MaxInt64)
	isCopy := minRevision != 0 || maxRevision != math.MaxInt64 || request.SortTarget != pb.RangeRequest_KEY || request.SortOrder == pb.RangeRequest_DESCEND
	if isCopy {
		rows = slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return r.revision < minRevision || r.revision > maxRevision })
		d.sortRows(rows, request.SortTarget, request.SortOrder == pb.RangeRequest_DESCEND)
	}
	if hasMore = request.Limit > 0 && int64(len(rows)) > request.Limit; hasMore {
		rows = rows[:request.Limit]
	}
	if isCopy {
		// The caller keeps the result, which must not retain the rows that were left out.
		rows = slices.Clone(rows)
	}
	return rows, hasMore
}

// sortRows takes rows in key order, and leaves ties in that order.
func (d *dataSet) sortRows(rows []row, target pb.RangeRequest_SortTarget, isDescending bool) {
	type sortEntry struct {
		row    row
		index  int
		number int64
		value  []byte
	}
	entries := make([]*sortEntry, len(rows))
	for index, r := range rows {
		entry := &sortEntry{row: r, index: index}
		switch entries[index] = entry; target {
		case pb.RangeRequest_KEY:
			entry.number = int64(index)
		case pb.RangeRequest_CREATE, pb.RangeRequest_MOD:
			entry.number = r.revision
		case pb.RangeRequest_VALUE:
			entry.value = d.getValue(d.formatKey(r), r.valueBytes)
		}
	}
	slices.SortFunc(entries, func(a, b *sortEntry) int {
		order := cmp.Or(cmp.Compare(a.number, b.number), bytes.Compare(a.value, b.value))
		if isDescending {
			order = -order
		}
		return cmp.Or(order, a.index-b.index)
	})
	for index, entry := range entries {
		rows[index] = entry.row
	}
}

func newPutOperation(request *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

func newRangeOperation(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func getPrefixRange(prefix string) (key, rangeEnd []byte) {
	return []byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix))
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}

// replaceData deletes and compacts the keys of earlier rounds, and writes the rows of d.
func (r *runner) replaceData(d *dataSet) {
	const senderCount, leaseSeconds = 8, 600
	connection := r.dial(r.getEndpoint(0), 0)
	client := pb.NewKVClient(connection)
	r.retryRequest(r.active, func() error {
		key, rangeEnd := getPrefixRange(randomRoot)
		response, err := client.DeleteRange(r.active, &pb.DeleteRangeRequest{Key: key, RangeEnd: rangeEnd})
		if err != nil {
			return err
		}
		d.startRevision = response.Header.Revision
		_, compactErr := client.Compact(r.active, &pb.CompactionRequest{Revision: d.startRevision})
		_, grantErr := pb.NewLeaseClient(connection).LeaseGrant(r.active, &pb.LeaseGrantRequest{ID: d.leaseID, TTL: leaseSeconds})
		return errors.Join(ignoreError(compactErr, rpctypes.ErrGRPCCompacted), ignoreError(grantErr, rpctypes.ErrGRPCLeaseExist))
	})
	var batches [][]row
	remaining := d.rows
	for _, t := range d.tables {
		batchLength := min(max(maxValueBytes/2/t.getRowSizeBytes(), 1), maxTxnOperationCount)
		batches, remaining = slices.AppendSeq(batches, slices.Chunk(remaining[:t.keyCount], batchLength)), remaining[t.keyCount:]
	}
	var startedCount atomic.Int64
	runConcurrently(senderCount, func(int) {
		for index := int(startedCount.Add(1)) - 1; index < len(batches); index = int(startedCount.Add(1)) - 1 {
			r.retryRequest(r.active, func() error { return r.putRows(client, d, batches[index]) })
		}
	})
	d.loadedRevision = slices.MaxFunc(d.rows, func(a, b row) int { return cmp.Compare(a.revision, b.revision) }).revision
}

// putRows is idempotent, because an attempt that failed may have been applied.
func (r *runner) putRows(client pb.KVClient, d *dataSet, rows []row) error {
	firstKey := d.formatKey(rows[0])
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: firstKey, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}},
		Failure: []*pb.RequestOp{newRangeOperation(&pb.RangeRequest{Key: firstKey, KeysOnly: true})},
	}
	for _, written := range rows {
		request.Success = append(request.Success, newPutOperation(d.newPutRequest(written)))
	}
	response, err := client.Txn(r.active, request)
	if err != nil {
		return err
	}
	revision := response.Header.Revision
	for _, keyValue := range response.Responses[0].GetResponseRange().GetKvs() {
		revision = keyValue.ModRevision
	}
	for index := range rows {
		rows[index].revision = revision
	}
	return nil
}
