package authenticate

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"levee.example/levee/internal/auth"
)

// A use extends a simple token on all members. Each member periodically sends the changes of its extensionTable to the leader, and receives
// those of the leader's in return. So a token stays valid elsewhere when the only member that has seen it fails. See docs/internals/formats/commands.md.

const (
	// maxExtensionCount limits the extensions of one request or response. Another call follows a full one at once.
	maxExtensionCount = 512
	// reportsPerLifetime is how often a token in use is reported. So the others tolerate the loss of two consecutive reports.
	reportsPerLifetime = 4
	// maxExchangeInterval also applies to a member with nothing to report. exchangesPerLifetime shortens it for short lifetimes.
	maxExchangeInterval  = time.Second
	exchangesPerLifetime = 16
	// fetchTimeout includes the time for which a new leader collects extensions.
	fetchTimeout       = 4 * time.Second
	fetchRetryInterval = 100 * time.Millisecond
)

// tokenExtension says that the token whose tokenID is Digest is valid until ExpiryTime.
type tokenExtension struct {
	Digest     []byte    `json:"digest"`
	ExpiryTime time.Time `json:"expiry_time"`
}

// extensionExchange is the request and the response of a leader call.
type extensionExchange struct {
	// TableID identifies the leader's process. The caller has the changes of its table through Sequence.
	TableID    string           `json:"table_id"`
	Sequence   uint64           `json:"sequence"`
	Extensions []tokenExtension `json:"extensions"`
	// IsOutdated is set in a response while the leader may lack extensions of other members.
	IsOutdated bool `json:"is_outdated,omitempty"`
}

// reportUse records an extension, if the expiry time that the other members know is too early.
func (a *Authenticator) reportUse(key digest, token verifiedToken) {
	lifetime, now := a.options.Tokens.getIdleLifetime(), time.Now()
	expiryTime := now.Add(lifetime)
	if lifetime == 0 || expiryTime.Sub(time.Unix(0, token.sharedExpiryUnixNanoseconds)) < lifetime/reportsPerLifetime {
		return
	}
	a.extensions.extendToken(tokenID(key[:]), expiryTime)
	a.tokens.put(key, verifiedToken{token.identity, expiryTime.UnixNano()}, len(token.identity.Name), expiryTime)
}

func (a *Authenticator) listExtensions(afterSequence uint64) (extensions []tokenExtension, throughSequence uint64) {
	changes, throughSequence := a.extensions.listChanges(afterSequence, maxExtensionCount)
	for index := range changes {
		extensions = append(extensions, tokenExtension{Digest: changes[index].id[:], ExpiryTime: time.Unix(0, changes[index].expiryUnixNanoseconds)})
	}
	return extensions, throughSequence
}

func (a *Authenticator) applyExtensions(extensions []tokenExtension) {
	for _, extension := range extensions {
		if len(extension.Digest) >= len(tokenID{}) {
			a.extensions.extendToken(tokenID(extension.Digest), extension.ExpiryTime)
		}
	}
}

// HandleExtensionCall answers the leader call of ShareExtensions.
func (a *Authenticator) HandleExtensionCall(_ context.Context, encoded []byte) ([]byte, error) {
	var request extensionExchange
	if err := json.Unmarshal(encoded, &request); err != nil {
		return nil, fmt.Errorf("decode token extensions: %w", err)
	}
	a.applyExtensions(request.Extensions)
	if request.TableID != a.extensionTableID {
		request.Sequence = 0
	}
	response := extensionExchange{TableID: a.extensionTableID, IsOutdated: !a.freshness.recordLeaderCall(time.Now(), a.getMaxTableAge())}
	response.Extensions, response.Sequence = a.listExtensions(request.Sequence)
	return json.Marshal(response)
}

// ShareExtensions exchanges extensions with the leader while isAuthEnabled, until ctx ends.
func (a *Authenticator) ShareExtensions(ctx context.Context, isAuthEnabled func() bool, callLeader func(context.Context, []byte) ([]byte, error)) {
	var progress exchangeProgress
	for a.options.Tokens.getIdleLifetime() > 0 {
		done := make(chan struct{})
		select {
		case <-time.After(a.getExchangeInterval()):
		case a.exchangeOffers <- done:
			for hasCaller := true; hasCaller; {
				select {
				case a.exchangeOffers <- done:
				default:
					hasCaller = false
				}
			}
		case <-ctx.Done():
			return
		}
		for hasMore := isAuthEnabled(); hasMore && ctx.Err() == nil; {
			hasMore = a.exchangeExtensions(ctx, &progress, callLeader)
		}
		close(done)
	}
}

func (a *Authenticator) getExchangeInterval() time.Duration {
	return min(maxExchangeInterval, a.options.Tokens.getIdleLifetime()/exchangesPerLifetime)
}

// getMaxTableAge returns the time after an exchange for which the extensionTable may reject a token.
func (a *Authenticator) getMaxTableAge() time.Duration { return 2 * a.getExchangeInterval() }

// HasExtensibleToken reports whether caller has a simple token that is valid apart from its expiry time.
func (a *Authenticator) HasExtensibleToken(state *auth.State, caller Caller) bool {
	values := getCredentials(caller)
	if !a.options.Tokens.isSimple || len(values) == 0 {
		return false
	}
	_, _, err := a.options.Tokens.verifyToken(strings.TrimPrefix(values[0], "Bearer "), state, a.options.GetClusterID(), time.Now().Add(time.Hour))
	return err == nil
}

// FetchExtensions reports whether this member has the recent extensions of the whole cluster. If necessary,
// it makes ShareExtensions attempt an exchange at once, which it repeats for at most fetchTimeout.
func (a *Authenticator) FetchExtensions(ctx context.Context) (isCurrent bool) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	minExchangeTime := time.Now().Add(-a.getMaxTableAge())
	for !a.freshness.hasExchangedSince(minExchangeTime) {
		a.requestExchange(ctx)
		if a.freshness.hasExchangedSince(minExchangeTime) {
			return true
		}
		select {
		case <-time.After(fetchRetryInterval):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// FetchFirstExtensions attempts an exchange unless one has succeeded in this process. The other members may be restarted afterwards.
func (a *Authenticator) FetchFirstExtensions(ctx context.Context) {
	if a.options.Tokens.getIdleLifetime() > 0 && !a.freshness.hasExchangedSince(time.Time{}) {
		ctx, cancel := context.WithTimeout(ctx, maxExchangeInterval)
		defer cancel()
		a.requestExchange(ctx)
	}
}

// requestExchange returns after the next attempt of ShareExtensions, which concurrent callers share.
func (a *Authenticator) requestExchange(ctx context.Context) {
	select {
	case done := <-a.exchangeOffers:
		select {
		case <-done:
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
}

// exchangeProgress has the sequences through which this member and the leader with leaderTableID have each other's changes.
type exchangeProgress struct {
	leaderTableID                  string
	sentSequence, receivedSequence uint64
}

// exchangeExtensions leaves progress unchanged after a failure.
func (a *Authenticator) exchangeExtensions(ctx context.Context, progress *exchangeProgress, callLeader func(context.Context, []byte) ([]byte, error)) (hasMore bool) {
	startTime := time.Now()
	extensions, sentSequence := a.listExtensions(progress.sentSequence)
	encoded, err := json.Marshal(extensionExchange{TableID: progress.leaderTableID, Sequence: progress.receivedSequence, Extensions: extensions})
	if err == nil {
		encoded, err = callLeader(ctx, encoded)
	}
	var response extensionExchange
	if err != nil || json.Unmarshal(encoded, &response) != nil {
		return false
	}
	a.applyExtensions(response.Extensions)
	isNewLeader := response.TableID != progress.leaderTableID
	if isNewLeader {
		sentSequence = 0
	}
	*progress = exchangeProgress{leaderTableID: response.TableID, sentSequence: sentSequence, receivedSequence: response.Sequence}
	if len(response.Extensions) < maxExtensionCount && !response.IsOutdated {
		a.freshness.recordExchange(startTime)
	}
	return isNewLeader || max(len(extensions), len(response.Extensions)) == maxExtensionCount
}
