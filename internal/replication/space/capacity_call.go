package space

import (
	"context"
	"encoding/binary"
	"fmt"

	"levee.example/levee/internal/replication/capacity"
)

// A capacity call has capacityCallBytes, and ends with the part of a deletion's size that belongs to leased keys.
const capacityCallBytes = 58

// HandleCapacityCall answers a member of release 0.3.0, which deletes nothing during a rolling upgrade without its leader's answer.
// This member's disk stands for all.
func (d *Disk) HandleCapacityCall(_ context.Context, request []byte) ([]byte, error) {
	if len(request) != capacityCallBytes {
		return nil, fmt.Errorf("capacity call has %d bytes, expected %d", len(request), capacityCallBytes)
	}
	leasedBytes, credit := int64(binary.BigEndian.Uint64(request[capacityCallBytes-8:])), d.limits.getCredit(d.measureUsage(), 0).CreditBytes
	limitBytes, isUnlimited := credit[capacity.UnleasedDeletion]+min(credit[capacity.LeasedDeletion], leasedBytes), credit[capacity.UnmeasuredDeletion] > 0
	return binary.Append(nil, binary.BigEndian, struct {
		CapacityBytes, UnreservedBytes  int64
		IsUnlimited, AreRangesUnlimited bool
	}{limitBytes, limitBytes, isUnlimited, isUnlimited})
}
