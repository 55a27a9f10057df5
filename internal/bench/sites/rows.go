package sites

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
)

const (
	// A member with a slow disk has slowSyncDelay added to each fsync.
	slowSyncDelay   = 100 * time.Millisecond
	slowMemberIndex = 1
	requestTimeout  = 30 * time.Second
)

type operationKind int

const (
	operationPut operationKind = iota
	operationGet
)

// load is spread evenly over the members. Either clientCount clients each send one request
// at a time, or requests arrive independently, at a mean of requestsPerSecond.
type load struct {
	kind                           operationKind
	clientCount, requestsPerSecond int
}

type row struct {
	name string
	// background runs beside measured, and is not reported.
	measured, background load
	hasSlowDisk          bool
}

func listRows() []row {
	// The writes beside the reads let a stale answer show.
	backgroundWrites := load{kind: operationPut, requestsPerSecond: 100}
	return []row{
		{name: "put-5-clients", measured: load{kind: operationPut, clientCount: memberCount}},
		{name: "put-5000-per-second", measured: load{kind: operationPut, requestsPerSecond: 5000}},
		{name: "put-50-clients", measured: load{kind: operationPut, clientCount: 50}},
		{name: "put-1000-clients", measured: load{kind: operationPut, clientCount: 1000}},
		{name: "get-5-clients", measured: load{kind: operationGet, clientCount: memberCount}, background: backgroundWrites},
		{name: "get-5000-per-second", measured: load{kind: operationGet, requestsPerSecond: 5000}, background: backgroundWrites},
		{name: "get-250-clients", measured: load{kind: operationGet, clientCount: 250}, background: backgroundWrites},
		{name: "put-slow-fsync", measured: load{kind: operationPut, clientCount: memberCount}, hasSlowDisk: true},
	}
}

// ListRowNames returns the valid elements of Options.RowNames.
func ListRowNames() (names []string) {
	for _, row := range listRows() {
		names = append(names, row.name)
	}
	return names
}

func selectRows(names []string) (rows []row, err error) {
	for _, name := range names {
		index := slices.Index(ListRowNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("unknown row %q, expected one of %q", name, ListRowNames())
		}
		rows = append(rows, listRows()[index])
	}
	return rows, nil
}

// measurement is the result of one row in one cluster.
type measurement struct {
	latenciesByMember [memberCount][]time.Duration
	requestsPerSecond float64
	// cpuTimePerRequest is the sum over the members.
	cpuTimePerRequest time.Duration
}

func (s *session) measureRow(ctx context.Context, row row) (result measurement, err error) {
	if row.hasSlowDisk {
		stop, err := delaySyncs(ctx, s.cluster.GetMembers()[slowMemberIndex].GetProcessID(), slowSyncDelay)
		if err != nil {
			return result, err
		}
		defer stop()
	}
	startTime := time.Now().Add(s.RowDuration / 4)
	endTime := startTime.Add(s.RowDuration)
	var mutex sync.Mutex
	var requestCount int
	group, ctx := errgroup.WithContext(ctx)
	s.startLoad(ctx, group, row.background, endTime, func(int, time.Time) {})
	s.startLoad(ctx, group, row.measured, endTime, func(memberIndex int, sendTime time.Time) {
		now := time.Now()
		mutex.Lock()
		defer mutex.Unlock()
		if now.After(startTime) {
			result.latenciesByMember[memberIndex] = append(result.latenciesByMember[memberIndex], now.Sub(sendTime))
			if now.Before(endTime) {
				requestCount++
			}
		}
	})
	var cpuTimes [2]time.Duration
	group.Go(func() (err error) {
		for i, sampleTime := range []time.Time{startTime, endTime} {
			if err = wait.SleepFor(ctx, time.Until(sampleTime)); err == nil {
				cpuTimes[i], err = s.getServerCPUTime()
			}
			if err != nil {
				break
			}
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return result, err
	}
	if requestCount == 0 {
		return result, errors.New("no request completed within the row's duration")
	}
	result.requestsPerSecond = float64(requestCount) / s.RowDuration.Seconds()
	result.cpuTimePerRequest = (cpuTimes[1] - cpuTimes[0]) / time.Duration(requestCount)
	return result, nil
}

// startLoad sends requests until endTime, and calls recordSuccess after each.
func (s *session) startLoad(ctx context.Context, group *errgroup.Group, load load, endTime time.Time, recordSuccess func(memberIndex int, sendTime time.Time)) {
	sendRequest := func(memberIndex int) error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		sendTime := time.Now()
		if err := s.sendCheckedRequest(ctx, load.kind, s.clients[memberIndex]); err != nil {
			return fmt.Errorf("member %d: %w", memberIndex, err)
		}
		recordSuccess(memberIndex, sendTime)
		return nil
	}
	for clientIndex := range load.clientCount {
		group.Go(func() (err error) {
			for err == nil && time.Now().Before(endTime) {
				err = sendRequest(clientIndex % memberCount)
			}
			return err
		})
	}
	if load.requestsPerSecond == 0 {
		return
	}
	group.Go(func() error {
		meanInterval := float64(time.Second) / float64(load.requestsPerSecond)
		for next := time.Now(); next.Before(endTime); next = next.Add(time.Duration(rand.ExpFloat64() * meanInterval)) {
			if err := wait.SleepFor(ctx, time.Until(next)); err != nil {
				return err
			}
			group.Go(func() error { return sendRequest(rand.IntN(memberCount)) })
		}
		return nil
	})
}
