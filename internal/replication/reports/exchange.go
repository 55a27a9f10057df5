// Package reports lets members tell each other about their load. Each sends a report to the leader, which answers from the
// recent reports of all. Reports bypass the log and are advisory: a new leader starts without any.
package reports

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"sync"
	"time"

	"levee.example/levee/internal/replication/consensus"
)

// Node is the part of consensus.Node that an Exchange uses.
type Node interface {
	GetHeader() (clusterID uint64, id consensus.NodeID, term uint64)
	GetMembers() []consensus.Member
	HandleLeaderCalls(handler consensus.LeaderCallHandler)
	CallLeader(ctx context.Context, request []byte) ([]byte, error)
}

// Round is what the leader knows when a report arrives.
type Round[Report any] struct {
	Sender  consensus.NodeID
	Members []consensus.Member
	// Reports has the last report of each member that has sent one within the lifetime, and includes that of Sender.
	Reports map[consensus.NodeID]Report
}

// Exchange is one kind of report. Report and Answer are structs of fixed size, which are part of the peer format.
// A later release may append fields to them.
type Exchange[Report, Answer any] struct {
	node     Node
	lifetime time.Duration
	answer   func(Round[Report]) Answer

	// mutex protects the fields below, and is held during answer.
	mutex        sync.Mutex
	reports      map[consensus.NodeID]Report
	arrivalTimes map[consensus.NodeID]time.Time
}

type request[Report any] struct {
	Sender consensus.NodeID
	Report Report
}

// NewExchange makes node answer reports with answer, which runs for one Round at a time, and must not retain it.
func NewExchange[Report, Answer any](node Node, lifetime time.Duration, answer func(Round[Report]) Answer) *Exchange[Report, Answer] {
	e := &Exchange[Report, Answer]{
		node: node, lifetime: lifetime, answer: answer, reports: map[consensus.NodeID]Report{}, arrivalTimes: map[consensus.NodeID]time.Time{},
	}
	node.HandleLeaderCalls(e.handleReport)
	return e
}

// SendReport waits for the answer for at most the lifetime. It fails without a leader, and with one that lacks this kind of report.
func (e *Exchange[Report, Answer]) SendReport(ctx context.Context, report Report) (answer Answer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, e.lifetime)
	defer cancel()
	_, id, _ := e.node.GetHeader()
	encoded, err := binary.Append(nil, binary.BigEndian, request[Report]{id, report})
	if err == nil {
		encoded, err = e.node.CallLeader(ctx, encoded)
	}
	if err == nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &answer)
	}
	return answer, err
}

func (e *Exchange[Report, Answer]) handleReport(_ context.Context, encoded []byte) ([]byte, error) {
	var received request[Report]
	if _, err := binary.Decode(encoded, binary.BigEndian, &received); err != nil {
		return nil, fmt.Errorf("decode a %T of %d bytes: %w", received.Report, len(encoded), err)
	}
	members, now := e.node.GetMembers(), time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.reports[received.Sender], e.arrivalTimes[received.Sender] = received.Report, now
	maps.DeleteFunc(e.arrivalTimes, func(id consensus.NodeID, arrivalTime time.Time) bool {
		isExpired := now.Sub(arrivalTime) > e.lifetime
		if isExpired {
			delete(e.reports, id)
		}
		return isExpired
	})
	return binary.Append(nil, binary.BigEndian, e.answer(Round[Report]{Sender: received.Sender, Members: members, Reports: e.reports}))
}
