package history

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/internal/bench/workload"
)

// mixDigest is a bijection of digest for each field, and of field for each
// digest, so a change to any one field always changes the result.
func mixDigest(digest, field uint64) uint64 {
	digest = (digest ^ field) * 0x9e3779b97f4a7c15
	return digest ^ digest>>32
}

// fields holds everything that a key-value's digest covers. A delete event has
// only keyHash and modRevision.
type fields struct {
	keyHash                                     uint64
	createRevision, modRevision, version, lease int64
	writeID                                     uint64
	checksum                                    uint32
	sizeBytes                                   int
}

func (f *fields) computeDigest() uint64 {
	digest := f.keyHash
	for _, field := range [...]uint64{
		uint64(f.createRevision), uint64(f.modRevision), uint64(f.version), uint64(f.lease),
		f.writeID, uint64(f.sizeBytes)<<32 | uint64(f.checksum),
	} {
		digest = mixDigest(digest, field)
	}
	return digest
}

// digestEvent takes a previousDigest of zero for an event without a previous value.
func digestEvent(digest, previousDigest uint64) uint64 {
	return mixDigest(mixDigest(digest, 0), previousDigest)
}

func digestFields(keyValue *mvccpb.KeyValue, header workload.ValueHeader) uint64 {
	received := fields{
		keyHash:        xxhash.Sum64(keyValue.Key),
		createRevision: keyValue.CreateRevision, modRevision: keyValue.ModRevision, version: keyValue.Version, lease: keyValue.Lease,
		writeID: header.WriteID, checksum: header.Checksum, sizeBytes: len(keyValue.Value),
	}
	return received.computeDigest()
}

// DigestKeyValue returns the digest and the value header of a live key, or an
// error if the value does not match its checksum.
func DigestKeyValue(keyValue *mvccpb.KeyValue) (uint64, workload.ValueHeader, error) {
	header, isIntact := workload.ParseValue(keyValue.Value)
	if !isIntact {
		return 0, header, fmt.Errorf("the %d-byte value of key %q at revision %d does not match its checksum",
			len(keyValue.Value), keyValue.Key, keyValue.ModRevision)
	}
	return digestFields(keyValue, header), header, nil
}
