// Package workload generates the keys, values and clients of a control plane's
// traffic from a seed. It performs no I/O.
package workload

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// maxObjectPrefixCount keeps the index in a prefix's name at three digits.
	maxObjectPrefixCount = 1000

	keysPerNamespace       = 1000
	objectsPerHeartbeatKey = 20
	keyIndexDigitCount     = 9
	keySuffixLength        = len("-fffff")
)

// Keyspace numbers the keys of a run in their byte order, so that a range of
// keys is an interval of indexes. The objects precede the heartbeat keys.
type Keyspace struct {
	// Root is the common prefix of all keys.
	Root        string
	ObjectCount int
	// k.ObjectPrefixCount prefixes hold equal shares of the objects.
	ObjectPrefixCount int
	// HeartbeatKeyCount is zero for one heartbeat key to every objectsPerHeartbeatKey objects.
	HeartbeatKeyCount int
	// Each of the last LeaseCount objects has a lease of its own. Their IDs are consecutive from FirstLeaseID.
	LeaseCount   int
	FirstLeaseID int64
}

// KeyRange is the half-open interval of key indexes [First, End). It lies within
// one prefix. Only the record of a read of the store's revision has an empty one.
type KeyRange struct{ First, End int }

// GetKeyCount returns the number of keys, heartbeat keys included.
func (k Keyspace) GetKeyCount() int {
	return k.ObjectCount + cmp.Or(k.HeartbeatKeyCount, max(1, k.ObjectCount/objectsPerHeartbeatKey))
}

// GetLeaseID returns the ID of lease leaseIndex < k.LeaseCount.
func (k Keyspace) GetLeaseID(leaseIndex int) int64 { return k.FirstLeaseID + int64(leaseIndex) }

// GetKeyLeaseID returns the ID of the lease of key keyIndex, or zero if it has none.
func (k Keyspace) GetKeyLeaseID(keyIndex int) int64 {
	if leaseIndex := keyIndex - (k.ObjectCount - k.LeaseCount); leaseIndex >= 0 && leaseIndex < k.LeaseCount {
		return k.GetLeaseID(leaseIndex)
	}
	return 0
}

// GetPrefixCount includes the last prefix, which holds the heartbeats.
func (k Keyspace) GetPrefixCount() int { return k.ObjectPrefixCount + 1 }

// GetPrefixRange returns the keys of prefix prefixIndex < GetPrefixCount().
func (k Keyspace) GetPrefixRange(prefixIndex int) KeyRange {
	if prefixIndex == k.ObjectPrefixCount {
		return KeyRange{k.ObjectCount, k.GetKeyCount()}
	}
	return KeyRange{prefixIndex * k.ObjectCount / k.ObjectPrefixCount, (prefixIndex + 1) * k.ObjectCount / k.ObjectPrefixCount}
}

// GetNamespaceRange returns the keys of the namespace that contains keyIndex.
func (k Keyspace) GetNamespaceRange(keyIndex int) KeyRange {
	_, prefixRange := k.findPrefix(keyIndex)
	first := keyIndex - (keyIndex-prefixRange.First)%keysPerNamespace
	return KeyRange{first, min(first+keysPerNamespace, prefixRange.End)}
}

func (k Keyspace) findPrefix(keyIndex int) (string, KeyRange) {
	if keyIndex >= k.ObjectCount {
		return k.Root + "leases/", k.GetPrefixRange(k.ObjectPrefixCount)
	}
	prefixIndex := ((keyIndex+1)*k.ObjectPrefixCount - 1) / k.ObjectCount
	return fmt.Sprintf("%skind-%03d/", k.Root, prefixIndex), k.GetPrefixRange(prefixIndex)
}

func (k Keyspace) formatNamespace(keyIndex int) string {
	prefix, prefixRange := k.findPrefix(keyIndex)
	return fmt.Sprintf("%snamespace-%06d/", prefix, (keyIndex-prefixRange.First)/keysPerNamespace)
}

// FormatKey returns the key that has index keyIndex.
func (k Keyspace) FormatKey(keyIndex int) string {
	name := fmt.Sprintf("%sobject-%0*d", k.formatNamespace(keyIndex), keyIndexDigitCount, keyIndex)
	return fmt.Sprintf("%s-%05x", name, xxhash.Sum64String(name)>>44)
}

// ParseKey is the inverse of FormatKey. It reports false for any other key.
func (k Keyspace) ParseKey(key string) (keyIndex int, isValid bool) {
	end := len(key) - keySuffixLength
	if !strings.HasPrefix(key, k.Root) || end < keyIndexDigitCount {
		return 0, false
	}
	keyIndex, err := strconv.Atoi(key[end-keyIndexDigitCount : end])
	return keyIndex, err == nil && keyIndex >= 0 && keyIndex < k.GetKeyCount() && k.FormatKey(keyIndex) == key
}

// FormatRange returns the key and range end that a client sends for keyRange: a
// prefix where it is one, and an empty rangeEnd for a single key.
func (k Keyspace) FormatRange(keyRange KeyRange) (key, rangeEnd string) {
	prefix, prefixRange := k.findPrefix(keyRange.First)
	switch {
	case keyRange.First == keyRange.End:
		return k.Root, ""
	case keyRange == prefixRange:
		return prefix, clientv3.GetPrefixRangeEnd(prefix)
	case keyRange == k.GetNamespaceRange(keyRange.First):
		namespace := k.formatNamespace(keyRange.First)
		return namespace, clientv3.GetPrefixRangeEnd(namespace)
	case keyRange.End == keyRange.First+1:
		return k.FormatKey(keyRange.First), ""
	default:
		return k.FormatKey(keyRange.First), k.FormatKey(keyRange.End-1) + "\x00"
	}
}
