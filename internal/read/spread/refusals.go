package spread

import (
	"maps"
	"sync"
	"time"

	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/resource/budget"
)

const (
	// refusalLifetime exceeds the time until a client repeats a call.
	refusalLifetime = 15 * time.Second
	// A connection is exempt from refusals once more than 1/returnedCallDivisor of its refused calls have returned until
	// they were served. Its client then has no other member, and stays exempt until connectionLifetime after its last refusal.
	returnedCallDivisor = 4
	connectionLifetime  = time.Minute
	// recordBytes is the memory of an entry of either map, at its lowest load factor.
	recordBytes = 160
)

// refusalRule describes a kind of call.
type refusalRule struct {
	maxRefusalCount int
	// hasUniqueRequests means that a call with the callID of an earlier one is its repetition, and so shows where the client repeats calls.
	hasUniqueRequests bool
}

var (
	// clientv3 makes 100 attempts at a page, and any number at a watch stream. gRPC repeats a RangeStream once.
	pageRule   = refusalRule{maxRefusalCount: 2, hasUniqueRequests: true}
	watchRule  = refusalRule{maxRefusalCount: 2}
	streamRule = refusalRule{maxRefusalCount: 1}
)

// callID identifies the attempts of one call at this member.
type callID struct {
	client      budget.ClientID
	requestHash uint64
}

type callRecord struct {
	refusalCount int
	expiryTime   time.Time
}

type connectionRecord struct {
	refusedCallCount, returnedCallCount int
	expiryTime                          time.Time
}

// refusalTable limits how often a call and a connection are refused.
type refusalTable struct {
	// mutex protects the fields below. It precedes the ledger's in the lock order.
	mutex       sync.Mutex
	calls       map[callID]callRecord
	connections map[budget.ClientID]connectionRecord
	// reservation covers reservedCount entries, which is the peak since the maps were allocated.
	reservation   *budget.Reservation
	reservedCount int
}

func newRefusalTable(pool *budget.Pool) *refusalTable {
	return &refusalTable{calls: map[callID]callRecord{}, connections: map[budget.ClientID]connectionRecord{}, reservation: pool.NewReservation(admission.NoClient)}
}

// tryRefuse records a refusal of the call id. It reports false after the last refusal that rule allows, for an exempt connection, and without memory.
func (t *refusalTable) tryRefuse(id callID, rule refusalRule) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call, connection := t.calls[id], t.connections[id.client]
	if returnedCallDivisor*connection.returnedCallCount > connection.refusedCallCount {
		return false
	}
	if call.refusalCount >= rule.maxRefusalCount {
		if rule.hasUniqueRequests {
			connection.returnedCallCount++
			t.connections[id.client] = connection
		}
		return false
	}
	if addedCount := len(t.calls) + len(t.connections) + 2 - t.reservedCount; addedCount > 0 {
		if !t.reservation.TryGrow(int64(addedCount) * recordBytes) {
			return false
		}
		t.reservedCount += addedCount
	}
	if call.refusalCount == 0 && rule.hasUniqueRequests {
		connection.refusedCallCount++
	}
	now := time.Now()
	connection.expiryTime = now.Add(connectionLifetime)
	t.calls[id], t.connections[id.client] = callRecord{call.refusalCount + 1, now.Add(refusalLifetime)}, connection
	return true
}

func (t *refusalTable) removeExpired() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(t.calls, func(_ callID, call callRecord) bool { return now.After(call.expiryTime) })
	maps.DeleteFunc(t.connections, func(_ budget.ClientID, connection connectionRecord) bool { return now.After(connection.expiryTime) })
	// A map never shrinks.
	if entryCount := len(t.calls) + len(t.connections); 2*entryCount < t.reservedCount {
		t.calls, t.connections, t.reservedCount = maps.Collect(maps.All(t.calls)), maps.Collect(maps.All(t.connections)), entryCount
		t.reservation.Shrink(int64(entryCount) * recordBytes)
	}
}
