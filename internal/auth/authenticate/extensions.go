package authenticate

import (
	"context"
	"encoding/json"
	"fmt"
	"time"
)

// A use extends a simple token on all members. Each member periodically sends the changes of its extensionTable to the leader, and receives
// those of the leader's in return. So a token stays valid elsewhere when the only member that has seen it fails. See docs/formats/commands.md.

const (
	// maxExtensionCount limits the extensions of one request or response. Another call follows a full one at once.
	maxExtensionCount = 512
	// reportsPerLifetime is how often a token in use is reported. So the others tolerate the loss of two consecutive reports.
	reportsPerLifetime = 4
	// maxExchangeInterval also applies to a member with nothing to report. exchangesPerLifetime shortens it for short lifetimes.
	maxExchangeInterval  = time.Second
	exchangesPerLifetime = 16
	fetchTimeout         = 2 * time.Second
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
	response := extensionExchange{TableID: a.extensionTableID}
	response.Extensions, response.Sequence = a.listExtensions(request.Sequence)
	return json.Marshal(response)
}

// ShareExtensions exchanges extensions with the leader while isAuthEnabled, until ctx ends. A leader before release 0.5.0 refuses the calls.
func (a *Authenticator) ShareExtensions(ctx context.Context, isAuthEnabled func() bool, callLeader func(context.Context, []byte) ([]byte, error)) {
	var progress exchangeProgress
	lifetime := a.options.Tokens.getIdleLifetime()
	for lifetime > 0 {
		var done chan struct{}
		select {
		case <-time.After(min(maxExchangeInterval, lifetime/exchangesPerLifetime)):
		case done = <-a.exchangeRequests:
		case <-ctx.Done():
			return
		}
		for hasMore := isAuthEnabled(); hasMore && ctx.Err() == nil; {
			hasMore = a.exchangeExtensions(ctx, &progress, callLeader)
		}
		if done != nil {
			close(done)
		}
	}
}

// MayLackExtensions reports whether this process has yet to receive the leader's extensions, and so can reject a valid token.
func (a *Authenticator) MayLackExtensions() bool {
	return a.options.Tokens.isSimple && !a.hasLeaderExtensions.Load()
}

// FetchExtensions makes ShareExtensions attempt an exchange at once, and waits at most fetchTimeout for its end.
func (a *Authenticator) FetchExtensions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	done := make(chan struct{})
	select {
	case a.exchangeRequests <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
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
	if len(response.Extensions) < maxExtensionCount {
		a.hasLeaderExtensions.Store(true)
	}
	return isNewLeader || max(len(extensions), len(response.Extensions)) == maxExtensionCount
}
