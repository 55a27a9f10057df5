package autocompaction

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"sync"
	"time"

	"levee.example/levee/internal/storage/mvcc"
)

const (
	listReportFormatVersion = 1
	listReportSizeBytes     = 1 + 8
	maxListReportInterval   = time.Second
	// listReportLifetime lets a report outlast two lost successors.
	listReportLifetime = 3 * maxListReportInterval
)

// listReports tells the leader which revisions the lists on all members read.
// It is advisory: a lost report only lets a compaction end a list.
type listReports struct {
	options Options

	mutex sync.Mutex
	// reportTimes holds the last report of each revision within listReportLifetime.
	reportTimes map[mvcc.Revision]time.Time
}

func (r *listReports) sendReports(ctx context.Context, interval time.Duration) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if revision, isListed := r.options.GetOldestListedRevision(); isListed {
			callContext, cancel := context.WithTimeout(ctx, maxListReportInterval)
			_, _ = r.options.Node.CallLeader(callContext, binary.BigEndian.AppendUint64([]byte{listReportFormatVersion}, uint64(revision)))
			cancel()
		}
	}
}

func (r *listReports) handleReport(_ context.Context, report []byte) ([]byte, error) {
	if len(report) != listReportSizeBytes || report[0] != listReportFormatVersion {
		return nil, fmt.Errorf("list report that starts with %.1x and has %d bytes is not in format version %d", report, len(report), listReportFormatVersion)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reportTimes == nil {
		r.reportTimes = map[mvcc.Revision]time.Time{}
	}
	r.dropExpiredLocked()
	r.reportTimes[mvcc.Revision(binary.BigEndian.Uint64(report[1:]))] = time.Now()
	return nil, nil
}

func (r *listReports) dropExpiredLocked() {
	maps.DeleteFunc(r.reportTimes, func(_ mvcc.Revision, reportTime time.Time) bool { return time.Since(reportTime) > listReportLifetime })
}

// hasListBetween reports whether a list on any member reads a revision in [low, high).
func (r *listReports) hasListBetween(low, high mvcc.Revision) bool {
	if revision, isListed := r.options.GetOldestListedRevision(); isListed && low <= revision && revision < high {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dropExpiredLocked()
	for revision := range r.reportTimes {
		if low <= revision && revision < high {
			return true
		}
	}
	return false
}
