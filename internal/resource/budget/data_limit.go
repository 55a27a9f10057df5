package budget

import (
	"errors"
	"fmt"
)

// ErrDataTooLarge means that data is intact, but that the member needs a larger budget to hold it.
var ErrDataTooLarge = errors.New("existing data does not fit in the memory budget")

// DataLimit is a budget in bytes, as the limit of data that a member with a larger budget has accepted. Its
// checks allow several times what a member accepts from clients. The zero value allows everything.
type DataLimit int64

const (
	// entryDivisor lets the smallest budget hold a value of 10 MiB, which etcd recommends as the highest request limit.
	entryDivisor = 12
	// A read may have readPercent of the budget less readOffsetBytes. That is just above the largest
	// reservation of Plan.ListSend and Plan.WatchSend, so it refuses no value that could be sent.
	readPercent, readOffsetBytes = 16, 6 << 20
	// oversizedDivisor is below the budget that NewPlan requires for each byte of the largest request.
	oversizedDivisor = 48
	// bytesPerRequestByte is above the budget that NewPlan requires for each byte of the largest request.
	bytesPerRequestByte = 64
)

// CheckEntrySize applies to a log entry, and to a message that holds one.
func (l DataLimit) CheckEntrySize(sizeBytes int) error {
	return l.checkSize("a log entry", int64(sizeBytes), int64(l)/entryDivisor, bytesPerRequestByte)
}

// CheckValueSize applies to a value or a block that background work loads, and copies several times.
func (l DataLimit) CheckValueSize(sizeBytes int) error {
	return l.checkSize("a value", int64(sizeBytes), int64(l)/entryDivisor, bytesPerRequestByte)
}

// IsOversized reports whether only a member with a larger budget accepts a request of sizeBytes.
func (l DataLimit) IsOversized(sizeBytes int) bool {
	return l != 0 && int64(sizeBytes) > int64(l)/oversizedDivisor
}

// CheckReadSize applies to a value that is read for a client, and to a block that holds one.
func (l DataLimit) CheckReadSize(sizeBytes int) error {
	return l.checkSize("a value", int64(sizeBytes), max(int64(l)*readPercent/100-readOffsetBytes, int64(l)/entryDivisor), bytesPerRequestByte)
}

// CheckKeySize applies to a key that is put.
func (l DataLimit) CheckKeySize(sizeBytes int) error {
	return l.checkSize("a key", int64(sizeBytes), 2*int64(l)/BytesPerKeyByte, BytesPerKeyByte)
}

// CheckRewrittenKeySize applies to the longest key of an index whose tables must be rewritten, which copies it dozens of times.
func (l DataLimit) CheckRewrittenKeySize(sizeBytes int64) error {
	return l.checkSize("a key", sizeBytes, 4*int64(l)/BytesPerKeyByte, BytesPerKeyByte)
}

// CheckLeaseTimers applies to the timers of all leases.
func (l DataLimit) CheckLeaseTimers(sizeBytes int64) error {
	return l.checkSize("lease timers", sizeBytes, int64(l)/5, 20)
}

// CheckIndexTables applies to the charge of Plan.IndexTables.
func (l DataLimit) CheckIndexTables(sizeBytes int64) error {
	return l.checkSize("index table metadata", sizeBytes, int64(l)*32/100, 17)
}

// CheckResponseSize returns ErrDataTooLarge for a part of a response that p can never hold, so that no client retries it.
func (p *Pool) CheckResponseSize(sizeBytes int64) error {
	if sizeBytes <= p.GetLimitBytes() {
		return nil
	}
	return newDataTooLargeError("a response", sizeBytes, bytesPerRequestByte)
}

func (l DataLimit) checkSize(description string, sizeBytes, maxBytes, budgetFactor int64) error {
	if l == 0 || sizeBytes <= maxBytes {
		return nil
	}
	return newDataTooLargeError(description, sizeBytes, budgetFactor)
}

// newDataTooLargeError recommends budgetFactor times sizeBytes, with which a member would accept the data from clients.
func newDataTooLargeError(description string, sizeBytes, budgetFactor int64) error {
	return fmt.Errorf("%w: %s of %d bytes: raise --memory-budget to %dMiB", ErrDataTooLarge, description, sizeBytes, sizeBytes*budgetFactor>>20+1)
}
