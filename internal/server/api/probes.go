package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/base/version"
	"levee.example/levee/internal/storage/mvcc"
)

const probeTimeout = 5 * time.Second

// followingExclusion is the value of the parameter "exclude" that ignores a followingError. etcd has no such check, so no report lists it.
const followingExclusion = "following"

// followingError is the failure of a member that would be ready if its cluster did not follow another.
type followingError struct{ error }

// check is one named condition of a probe.
type check struct {
	name string
	run  func(context.Context) error
}

// RegisterProbes adds /livez, /readyz, /health and /version to mux.
func (s *Server) RegisterProbes(mux interface{ Handle(string, http.Handler) }) {
	serializableRead := check{"serializable_read", s.checkSerializableRead}
	for path, checks := range map[string][]check{
		"/livez": {serializableRead},
		"/readyz": {
			{"data_corruption", s.checkCorruption}, serializableRead,
			{"linearizable_read", s.checkLinearizableRead}, {"non_learner", s.checkVoter},
		},
	} {
		mux.Handle("GET "+path, newProbeHandler(checks))
		for index, check := range checks {
			mux.Handle("GET "+path+"/"+check.name, newProbeHandler(checks[index:index+1]))
		}
	}
	mux.Handle("GET /health", http.HandlerFunc(s.serveHealth))
	mux.Handle("GET /version", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, map[string]string{"etcdserver": version.EtcdServer, "etcdcluster": version.EtcdCluster, "storage": version.EtcdCluster})
	}))
}

func newProbeHandler(checks []check) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), probeTimeout)
		defer cancel()
		query := request.URL.Query()
		var report strings.Builder
		hasFailed := false
		for _, check := range checks {
			if slices.Contains(query["exclude"], check.name) {
				fmt.Fprintf(&report, "[+]%s excluded: ok\n", check.name)
			} else if err := check.run(ctx); err != nil && !isExcludedStandbyFailure(err, query["exclude"]) {
				fmt.Fprintf(&report, "[-]%s failed: %v\n", check.name, err)
				hasFailed = true
			} else {
				fmt.Fprintf(&report, "[+]%s ok\n", check.name)
			}
		}
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		switch {
		case hasFailed:
			writer.WriteHeader(http.StatusServiceUnavailable)
			_, _ = fmt.Fprint(writer, report.String())
		case query.Has("verbose"):
			_, _ = fmt.Fprintln(writer, report.String()+"ok")
		default:
			_, _ = fmt.Fprintln(writer, "ok")
		}
	}
}

// isExcludedStandbyFailure reports whether err says only that the cluster follows another, and exclusions allows that.
func isExcludedStandbyFailure(err error, exclusions []string) bool {
	_, isFollowing := errors.AsType[followingError](err)
	return isFollowing && slices.Contains(exclusions, followingExclusion)
}

func (s *Server) serveHealth(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), probeTimeout)
	defer cancel()
	query := request.URL.Query()
	var errs []error
	for _, alarm := range s.Executor.GetAlarms() {
		if !slices.Contains(query["exclude"], alarm.Type.String()) {
			errs = append(errs, fmt.Errorf("ALARM %s", alarm.Type))
			break
		}
	}
	if query.Get("serializable") != "true" {
		errs = append(errs, s.checkLinearizableRead(ctx))
	}
	if err := errors.Join(append(errs, s.checkSerializableRead(ctx))...); err != nil {
		s.metrics.healthFailures.Inc()
		writeJSON(writer, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": err.Error()})
		return
	}
	s.metrics.healthSuccesses.Inc()
	writeJSON(writer, http.StatusOK, map[string]string{"health": "true", "reason": ""})
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(value) // The only possible error is a client that has left.
}

// checkSerializableRead needs no quorum: a member that waits for one must not be restarted.
func (s *Server) checkSerializableRead(context.Context) error {
	revision, _ := s.Store.GetRevisions()
	_, _, err := s.Store.GetVersion([]byte{0}, mvcc.AtRevision(revision))
	if errors.Is(err, mvcc.ErrCompacted) {
		return nil
	}
	return err
}

func (s *Server) checkLinearizableRead(ctx context.Context) error {
	quorumErr, standbyErr := s.checkQuorum(ctx), s.checkNotFollowing()
	if quorumErr == nil && s.Executor.GetAuthState().IsEnabled() {
		// A rolling restart continues once this check has passed.
		s.Authenticator.FetchFirstExtensions(ctx)
	}
	if quorumErr == nil && standbyErr != nil {
		return followingError{standbyErr}
	}
	return errors.Join(quorumErr, standbyErr)
}

func (s *Server) checkQuorum(ctx context.Context) error {
	if err := s.CheckServable(); err != nil {
		return err
	}
	if reason := s.Node.GetStatus().WaitingReason; reason != "" {
		return errors.New(reason)
	}
	return s.Node.WaitLinearizable(ctx)
}

func (s *Server) checkCorruption(context.Context) error {
	for _, alarm := range s.Executor.GetAlarms() {
		if alarm.Type == pb.AlarmType_CORRUPT {
			return fmt.Errorf("alarm activated: %s", alarm.Type)
		}
	}
	return nil
}

func (s *Server) checkVoter(context.Context) error {
	if s.Node.GetStatus().IsLearner {
		return errors.New("not supported for learner; probe a read replica with ?exclude=non_learner")
	}
	return nil
}
