package verify

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
)

const (
	// minimumAttemptCount is how many attempts of a request fit in RecoveryTimeout.
	minimumAttemptCount = 4
	retryInterval       = 50 * time.Millisecond
)

// SessionOptions configures a Session.
type SessionOptions struct {
	// GetEndpoints returns the client URLs of the current members.
	GetEndpoints func() []string
	// RecoveryTimeout is how long a cluster without faults may fail to answer.
	RecoveryTimeout time.Duration
	// ExtraWriterCount is the number of additional clients in a workload. Each changes
	// one of its own small keys up to 20 times per second.
	ExtraWriterCount int
	Check            check.Options
}

// Session records the calls to one cluster, and checks them in rounds. Each round
// starts from the final state of the one before, so memory does not grow with
// the length of a run. Its methods are safe for concurrent use, except that
// nothing may be in progress during CheckRound.
type Session struct {
	*record.Recorder
	// Observer is replaced by CheckRound.
	Observer *record.Observer
	options  SessionOptions

	clientsMutex sync.Mutex
	clients      map[string]*record.Client // By endpoint.
}

// StartSession waits until the cluster answers, and starts the first round under
// a new key prefix. The caller must call Close.
func StartSession(ctx context.Context, options SessionOptions) (*Session, error) {
	s := &Session{Recorder: record.NewRecorder("/verify/" + rand.Text()[:8] + "/"), options: options, clients: map[string]*record.Client{}}
	for _, endpoint := range options.GetEndpoints() {
		client, err := s.Connect(endpoint)
		if err != nil {
			s.Close()
			return nil, err
		}
		s.clients[endpoint] = client
	}
	var read history.Read
	err := s.retryOnAnyMember(ctx, func(ctx context.Context, client *record.Client) *history.Error {
		read = client.ReadRange(ctx, history.ReadRequest{Keys: history.KeyRange{Start: s.GetKeyPrefix()}})
		return read.Error
	})
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("read the initial revision: %w", err)
	}
	s.beginRound(&history.History{KeyPrefix: s.GetKeyPrefix(), InitialRevision: read.GetHeaderRevision()})
	return s, nil
}

func (s *Session) beginRound(initial *history.History) {
	s.ReplaceHistory(initial)
	s.Observer = s.StartObserver(s.GetClients)
}

// GetClient returns the shared client of one of the cluster's endpoints.
func (s *Session) GetClient(endpoint string) *record.Client {
	s.clientsMutex.Lock()
	defer s.clientsMutex.Unlock()
	if s.clients[endpoint] == nil {
		s.clients[endpoint] = s.OpenClient(endpoint)
	}
	return s.clients[endpoint]
}

// OpenClient returns a client with a connection of its own, which the caller
// must close. endpoint must be one of the cluster's.
func (s *Session) OpenClient(endpoint string) *record.Client {
	client, err := s.Connect(endpoint)
	if err != nil {
		// StartSession validated the user's endpoints, and later ones are generated.
		panic(err)
	}
	return client
}

// GetClients returns the shared client of each current member.
func (s *Session) GetClients() (clients []*record.Client) {
	for _, endpoint := range s.options.GetEndpoints() {
		clients = append(clients, s.GetClient(endpoint))
	}
	return clients
}

// GetKey returns the session's key for a name.
func (s *Session) GetKey(format string, arguments ...any) string {
	return s.GetKeyPrefix() + fmt.Sprintf(format, arguments...)
}

// GetPrefixRange returns the range of the session's keys whose names start with prefix.
func (s *Session) GetPrefixRange(prefix string) history.KeyRange {
	return history.NewPrefixRange(s.GetKeyPrefix() + prefix)
}

// RetryCall repeats call, on each of the clients in turn, until it returns nil or
// RecoveryTimeout passes.
func (s *Session) RetryCall(ctx context.Context, clients []*record.Client, call func(context.Context, *record.Client) *history.Error) error {
	ctx, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	var reported error
	for attempt := 0; ; attempt++ {
		client := clients[attempt%len(clients)]
		attemptContext, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout/minimumAttemptCount)
		err := call(attemptContext, client)
		cancel()
		if err == nil {
			return nil
		}
		// The last attempt usually ends with the timeout, which says less than an earlier answer.
		if reported == nil || !err.IsLocal {
			reported = fmt.Errorf("%s failed with: %w", client.GetEndpoint(), err)
		}
		if wait.SleepFor(ctx, retryInterval) != nil {
			return fmt.Errorf("no success within %v: %w", s.options.RecoveryTimeout, reported)
		}
	}
}

func (s *Session) retryOnAnyMember(ctx context.Context, call func(context.Context, *record.Client) *history.Error) error {
	return s.RetryCall(ctx, s.GetClients(), call)
}

// retryOnEachMember runs RetryCall concurrently for each member.
func (s *Session) retryOnEachMember(ctx context.Context, call func(context.Context, *record.Client) *history.Error) error {
	clients := s.GetClients()
	memberErrors := make([]error, len(clients))
	var goroutines sync.WaitGroup
	for i := range clients {
		goroutines.Go(func() { memberErrors[i] = s.RetryCall(ctx, clients[i:i+1], call) })
	}
	goroutines.Wait()
	return errors.Join(memberErrors...)
}

// WaitUntilAvailable waits until every member has acknowledged a write.
func (s *Session) WaitUntilAvailable(ctx context.Context) error {
	return s.retryOnEachMember(ctx, func(ctx context.Context, client *record.Client) *history.Error {
		return client.WriteActions(ctx, record.NewPut(s.GetKey("barrier"), 0)).Error
	})
}

// ReadFinalState waits for the expiry of the leases that still have keys, and
// reads all keys from every member. All faults and calls must have ended. It
// records a timeout as an incident.
func (s *Session) ReadFinalState(ctx context.Context) {
	if err := s.readEachMember(ctx); err != nil {
		s.RecordIncident(history.IncidentUnavailable, "after the last fault: "+err.Error())
	}
	observerContext, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	if err := s.Observer.WaitForRevision(observerContext, s.GetNewestRevision()); err != nil {
		s.RecordIncident(history.IncidentWatchStuck, err.Error())
	}
}

// CheckRound follows ReadFinalState. It checks the round and starts the next one.
func (s *Session) CheckRound() (*history.History, check.Result) {
	s.Observer.Stop()
	recorded := s.ReplaceHistory(&history.History{})
	result := check.CheckHistory(recorded, s.options.Check)
	s.beginRound(result.Next)
	return recorded, result
}

func (s *Session) readEachMember(ctx context.Context) error {
	for _, client := range s.GetClients() {
		client.RecordDivergence(ctx)
	}
	if err := s.WaitUntilAvailable(ctx); err != nil {
		return err
	}
	var revision int64
	// After a timeout the checker reports the keys that remain.
	_ = s.retryOnAnyMember(ctx, func(ctx context.Context, client *record.Client) *history.Error {
		read := client.ReadRange(ctx, history.ReadRequest{Keys: s.GetPrefixRange(LeaseDirectory)})
		if revision = read.GetHeaderRevision(); slices.ContainsFunc(read.KeyValues, func(keyValue history.KeyValue) bool { return keyValue.Lease != 0 }) {
			return &history.Error{Message: "a lease has not expired"}
		}
		return read.Error
	})
	return s.retryOnEachMember(ctx, func(ctx context.Context, client *record.Client) *history.Error {
		if err := client.ReadRange(ctx, history.ReadRequest{Keys: s.GetPrefixRange(""), IsStream: true, IsFinal: true}).Error; err != nil {
			return err
		}
		return client.HashRevision(ctx, revision).Error
	})
}

// DeleteKeys deletes all keys of the session.
func (s *Session) DeleteKeys(ctx context.Context) error {
	return s.retryOnAnyMember(ctx, func(ctx context.Context, client *record.Client) *history.Error {
		return client.WriteActions(ctx, history.Action{Kind: history.ActionDelete, Keys: s.GetPrefixRange("")}).Error
	})
}

// Close stops the observer and closes the shared clients.
func (s *Session) Close() {
	if s.Observer != nil {
		s.Observer.Stop()
	}
	for _, client := range s.clients {
		client.Close()
	}
}
