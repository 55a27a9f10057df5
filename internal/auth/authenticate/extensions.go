package authenticate

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"levee.example/levee/internal/auth"
)

// A use extends a simple token on all members. Each member periodically reports its extensions to the leader, and receives those of the
// others in return. So a token stays valid elsewhere when the only member that has seen it fails. See docs/formats/commands.md.

const (
	// maxExtensionCount limits each list of extensions, and keeps an exchange below the size limit of a leader call.
	maxExtensionCount = 512
	// reportsPerLifetime is how often a token in use is reported. So the others tolerate the loss of two consecutive reports.
	reportsPerLifetime = 4
	// maxExchangeInterval also applies to a member with nothing to report. exchangesPerLifetime shortens it for short lifetimes.
	maxExchangeInterval  = time.Second
	exchangesPerLifetime = 16
)

// tokenExtension says that the token with Digest is valid until ExpiryTime.
type tokenExtension struct {
	Digest []byte `json:"digest"`
	// Name need not be UTF-8.
	Name       []byte    `json:"name"`
	Revision   uint64    `json:"revision"`
	ExpiryTime time.Time `json:"expiry_time"`
}

// extensionExchange is the request and the response of a leader call.
type extensionExchange struct {
	// LogID identifies the leader's process. The caller has the first LogLength extensions of its log.
	LogID      string           `json:"log_id"`
	LogLength  uint64           `json:"log_length"`
	Extensions []tokenExtension `json:"extensions"`
}

// extensionQueues is safe for concurrent use.
type extensionQueues struct {
	mutex sync.Mutex
	// unreported has the extensions of this member that the leader has not acknowledged.
	unreported []tokenExtension
	// log has the last extensions that this process has received. Its LogID is constant.
	log extensionExchange
}

func newExtensionQueues() *extensionQueues {
	return &extensionQueues{log: extensionExchange{LogID: rand.Text()}}
}

// addUnreported reports whether the queue has space.
func (q *extensionQueues) addUnreported(extension tokenExtension) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.unreported) >= maxExtensionCount {
		return false
	}
	q.unreported = append(q.unreported, extension)
	return true
}

func (q *extensionQueues) getUnreported() []tokenExtension {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.unreported)
}

func (q *extensionQueues) removeUnreported(reportedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unreported = slices.Delete(q.unreported, 0, reportedCount)
}

// appendToLog returns the extensions that the caller lacks.
func (q *extensionQueues) appendToLog(request extensionExchange) extensionExchange {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	extensions := append(q.log.Extensions, request.Extensions...) //nolint:gocritic // The next statement assigns the result.
	q.log.Extensions = slices.Delete(extensions, 0, max(0, len(extensions)-maxExtensionCount))
	q.log.LogLength += uint64(len(request.Extensions))
	response, missingCount := q.log, uint64(len(q.log.Extensions))
	if request.LogID == q.log.LogID {
		missingCount = min(missingCount, q.log.LogLength-request.LogLength)
	}
	response.Extensions = slices.Clone(q.log.Extensions[uint64(len(q.log.Extensions))-missingCount:])
	return response
}

// reportUse queues an extension, if the expiry time that the other members know is too early.
func (a *Authenticator) reportUse(key digest, token verifiedToken) {
	lifetime, now := a.options.Tokens.getIdleLifetime(), time.Now()
	expiryTime := now.Add(lifetime)
	if lifetime == 0 || expiryTime.Sub(time.Unix(0, token.sharedExpiryUnixNanoseconds)) < lifetime/reportsPerLifetime {
		return
	}
	extension := tokenExtension{Digest: slices.Clone(key[:]), Name: []byte(token.identity.Name), Revision: token.identity.Revision, ExpiryTime: expiryTime}
	if a.extensions.addUnreported(extension) {
		applyExtension(a.tokens, extension)
	}
}

// applyExtension never shortens the validity of a token.
func applyExtension(tokens *cache[verifiedToken], extension tokenExtension) {
	if len(extension.Digest) == len(digest{}) && time.Now().Before(extension.ExpiryTime) {
		identity := auth.Identity{Name: string(extension.Name), Revision: extension.Revision}
		tokens.put(digest(extension.Digest), verifiedToken{identity, extension.ExpiryTime.UnixNano()}, len(identity.Name), extension.ExpiryTime)
	}
}

// HandleExtensionCall answers the leader call of ShareExtensions.
func (a *Authenticator) HandleExtensionCall(_ context.Context, encoded []byte) ([]byte, error) {
	var request extensionExchange
	if err := json.Unmarshal(encoded, &request); err != nil {
		return nil, fmt.Errorf("decode token extensions: %w", err)
	}
	return json.Marshal(a.extensions.appendToLog(request))
}

// ShareExtensions exchanges extensions with the leader while isAuthEnabled, until ctx ends. A leader before release 0.5.0 refuses the calls.
func (a *Authenticator) ShareExtensions(ctx context.Context, isAuthEnabled func() bool, callLeader func(context.Context, []byte) ([]byte, error)) {
	var request extensionExchange
	lifetime := a.options.Tokens.getIdleLifetime()
	for lifetime > 0 {
		select {
		case <-time.After(min(maxExchangeInterval, lifetime/exchangesPerLifetime)):
		case <-ctx.Done():
			return
		}
		if !isAuthEnabled() {
			continue
		}
		request.Extensions = a.extensions.getUnreported()
		encoded, err := json.Marshal(request)
		if err == nil {
			encoded, err = callLeader(ctx, encoded)
		}
		var response extensionExchange
		if err != nil || json.Unmarshal(encoded, &response) != nil {
			continue
		}
		a.extensions.removeUnreported(len(request.Extensions))
		if len(response.Extensions) > 0 && response.LogID != a.extensions.log.LogID {
			// If this member becomes the leader, it can still send them to one that was absent.
			a.extensions.appendToLog(extensionExchange{Extensions: response.Extensions})
		}
		for _, extension := range response.Extensions {
			applyExtension(a.sharedTokens, extension)
		}
		request.LogID, request.LogLength = response.LogID, response.LogLength
	}
}
