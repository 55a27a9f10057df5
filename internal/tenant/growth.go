package tenant

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/mvcc"
)

// Apply does not know the size of a prefix, because counting it would stall every write. It counts only growth, and each Txn
// has the count up to which its member has found the prefix to fit. Deletions can only make that allowance too small.

const growthRowSizeBytes = 1 + 3*8

// ErrAllowanceExceeded rejects a Txn that writes through other members may have left no space for. Its member measures the prefix again.
var ErrAllowanceExceeded = errors.New("a prefix has grown since the request was checked")

// GrowthCount is the sum of what each Put under a prefix with a quota has added to the size of its key. It exists from version.Format5.
type GrowthCount struct {
	// QuotaVersion is the one at which Bytes was 0. Counts of different versions are not comparable.
	QuotaVersion, Bytes uint64
}

// Allowance is the highest GrowthCount of the tenant Name that one Txn may cause.
type Allowance struct {
	Name string
	GrowthCount
}

// RecordReader is an mvcc.Store or an mvcc.Writer.
type RecordReader interface {
	GetRecord(table mvcc.Table, key []byte) (value []byte, exists bool, err error)
}

// ReadGrowthCount returns zero values if the tenant name has no count. A store shows a count before it
// publishes the writes that it includes, so the count is valid only for a size at minRevision or later.
func ReadGrowthCount(reader RecordReader, name string) (_ GrowthCount, minRevision mvcc.Revision, _ error) {
	row, exists, err := reader.GetRecord(tableGrowthCounts, []byte(name))
	if !exists {
		return GrowthCount{}, 0, err
	}
	if len(row) != growthRowSizeBytes || row[0] != rowFormatVersion {
		return GrowthCount{}, 0, fmt.Errorf("the growth count of tenant %q is not in format version %d", name, rowFormatVersion)
	}
	return GrowthCount{QuotaVersion: binary.BigEndian.Uint64(row[1:]), Bytes: binary.BigEndian.Uint64(row[9:])}, mvcc.Revision(binary.BigEndian.Uint64(row[17:])), nil
}

func writeGrowthCount(writer *mvcc.Writer, name string, count GrowthCount, minRevision mvcc.Revision) {
	row := append(make([]byte, 0, growthRowSizeBytes), rowFormatVersion)
	for _, field := range [...]uint64{count.QuotaVersion, count.Bytes, uint64(minRevision)} {
		row = binary.BigEndian.AppendUint64(row, field)
	}
	writer.SetRecord(tableGrowthCounts, []byte(name), row)
}

func deleteTenantRows(writer *mvcc.Writer, name string) {
	if writer.DeleteRecord(tableTenants, []byte(name)); writer.GetFormat() >= version.Format5 {
		writer.DeleteRecord(tableGrowthCounts, []byte(name))
	}
}

// TxnGrowth collects what one Txn adds to the prefixes with a quota. It belongs to the apply goroutine.
type TxnGrowth struct {
	// byPrefix has those of tenants that have a quota, in the order of their prefixes.
	tenants  *Set
	byPrefix []*Tenant
	// additions has one element for each tenant whose prefix the Txn grows.
	additions []addition
}

type addition struct {
	name      string
	sizeBytes uint64
}

// BeginTxnGrowth returns nil if no growth is counted. The result is valid until the next call.
func (r *Registry) BeginTxnGrowth(writer *mvcc.Writer) *TxnGrowth {
	g := &r.txnGrowth
	if tenants := r.GetTenants(); tenants != g.tenants {
		g.tenants, g.byPrefix = tenants, nil
		for _, listed := range *tenants {
			if listed.QuotaBytes > 0 && len(listed.Prefix) > 0 {
				g.byPrefix = append(g.byPrefix, listed)
			}
		}
		slices.SortFunc(g.byPrefix, func(a, b *Tenant) int { return bytes.Compare(a.Prefix, b.Prefix) })
	}
	if g.additions = g.additions[:0]; len(g.byPrefix) == 0 || writer.GetFormat() < version.Format5 {
		return nil
	}
	return g
}

// FindPrefixOwner returns the element of byPrefix whose prefix key has, or the zero value. byPrefix is sorted, and no prefix starts with another.
func FindPrefixOwner[Owner interface{ GetPrefix() []byte }](byPrefix []Owner, key []byte) (owner Owner) {
	index := sort.Search(len(byPrefix), func(index int) bool { return bytes.Compare(byPrefix[index].GetPrefix(), key) > 0 })
	if index > 0 && bytes.HasPrefix(key, byPrefix[index-1].GetPrefix()) {
		return byPrefix[index-1]
	}
	return owner
}

// GetPrefix returns t.Prefix.
func (t *Tenant) GetPrefix() []byte { return t.Prefix }

// AddPut counts a Put that the Txn will execute. writer has the state before the Txn. An error is a storage failure.
func (g *TxnGrowth) AddPut(writer *mvcc.Writer, key []byte, valueSizeBytes int) error {
	owner := FindPrefixOwner(g.byPrefix, key)
	if owner == nil {
		return nil
	}
	addedBytes := int64(len(key) + valueSizeBytes)
	previous, isLive, err := writer.GetVersion(key)
	if isLive {
		addedBytes -= previous.GetSizeBytes()
	}
	if err != nil || addedBytes <= 0 {
		return err
	}
	if index := slices.IndexFunc(g.additions, func(a addition) bool { return a.name == owner.Name }); index >= 0 {
		g.additions[index].sizeBytes += uint64(addedBytes)
	} else {
		g.additions = append(g.additions, addition{name: owner.Name, sizeBytes: uint64(addedBytes)})
	}
	return nil
}

// RecordGrowth adds the Puts to the counts, unless that exceeds one of allowances. An error is a storage failure.
func (g *TxnGrowth) RecordGrowth(writer *mvcc.Writer, allowances []Allowance) (rejection, err error) {
	counts := make([]GrowthCount, len(g.additions))
	for index, added := range g.additions {
		count, _, err := ReadGrowthCount(writer, added.name)
		if err != nil {
			return nil, err
		}
		count.Bytes += added.sizeBytes
		if !slices.ContainsFunc(allowances, func(a Allowance) bool {
			return a.Name == added.name && a.QuotaVersion == count.QuotaVersion && count.Bytes <= a.Bytes
		}) {
			return ErrAllowanceExceeded, nil
		}
		counts[index] = count
	}
	revision, _ := writer.GetRevisions()
	for index, added := range g.additions {
		writeGrowthCount(writer, added.name, counts[index], revision+1)
	}
	return nil, nil
}
