package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"

	"levee.example/levee/internal/read/watch"
	"levee.example/levee/internal/resource/admission"
	"levee.example/levee/internal/server/activity"
	"levee.example/levee/internal/server/rpc"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/tenant"
)

const (
	maxQueryBytes = 1 << 10
	// reportWriteTimeout limits how long a client that does not read keeps others from getting a report.
	reportWriteTimeout = 5 * time.Second
	storedStepKeyCount = 8192
)

// classifyOutcome interprets the error of a handler, before its conversion to a status.
func classifyOutcome(fullName string, kind rpc.MethodKind, err error) activity.Outcome {
	_, isEviction := errors.AsType[*watch.EvictionError](err)
	switch {
	case isEviction:
		return activity.Evicted
	case isRefusal(err) || errors.Is(err, tenant.ErrLimitExceeded):
		return activity.Refused
	case kind == rpc.Unary || fullName == pb.KV_RangeStream_FullMethodName:
		return activity.Answered
	}
	return activity.Closed
}

// NewTopHandler answers an activity.Query about the calls of transport, one at a time. Its reports contain keys.
func (s *Server) NewTopHandler(transport *rpc.Server) http.HandlerFunc {
	running := semaphore.NewWeighted(1)
	return func(writer http.ResponseWriter, request *http.Request) {
		var query activity.Query
		if err := errors.Join(json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxQueryBytes)).Decode(&query), query.Validate()); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		// The server's timeouts are shorter than a report can take. These calls fail only if the client has left.
		ctx, controller := request.Context(), http.NewResponseController(writer)
		if errors.Join(controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})) != nil || running.Acquire(ctx, 1) != nil {
			return
		}
		defer running.Release(1)
		var report activity.Report
		reservation, err := s.Plan.Control.Streams.Reserve(ctx, admission.NoClient, activity.ReportBytes)
		if err == nil {
			defer reservation.Release()
			report, err = s.buildReport(ctx, query, transport)
		}
		_ = controller.SetWriteDeadline(time.Now().Add(reportWriteTimeout))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writeJSON(writer, http.StatusOK, report)
	}
}

func (s *Server) buildReport(ctx context.Context, query activity.Query, transport *rpc.Server) (activity.Report, error) {
	if query.IsStored {
		return s.countStoredKeys(ctx, query)
	}
	return transport.GetMonitor().SampleLoad(ctx, query, activity.Source{
		VisitClients: transport.VisitClients,
		ListTenants:  s.listTenantUsages,
		VisitWatchLags: func(visit func(*activity.Client, []byte, []byte, int64)) {
			s.WatchHub.VisitLags(func(stream watch.Transport, keys mvcc.KeyRange, lagRevisions int64) {
				visit(stream.(Stream).GetClient(), keys.Start, keys.End, lagRevisions)
			})
		},
	})
}

// countStoredKeys walks the index like a list. Each step reads the current revision, so compaction is not held back.
func (s *Server) countStoredKeys(ctx context.Context, query activity.Query) (activity.Report, error) {
	counter, startTime := activity.NewStoredCounter(query), time.Now()
	for nextKey := []byte{}; nextKey != nil; {
		err := s.Scheduler.RunStep(ctx, admission.List, admission.NoClient, func() (err error) {
			revision, _ := s.Store.GetRevisions()
			_, nextKey, err = s.Store.VisitVersionsInStep(mvcc.KeyRange{Start: nextKey}, mvcc.AtRevision(revision), storedStepKeyCount, func(version *mvcc.Version) bool {
				counter.AddKey(version.Key, version.ValueSizeBytes)
				return true
			})
			return err
		})
		if err != nil {
			return activity.Report{}, err
		}
	}
	return activity.Report{DurationSeconds: time.Since(startTime).Seconds(), Stored: counter.GetLargestPrefixes()}, nil
}
