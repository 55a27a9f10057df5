// Package tenant defines the replicated settings of tenants. A tenant is a user or, while Auth is
// disabled, a certificate name. Package limits enforces the settings on one member.
package tenant

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"levee.example/levee/internal/resource/fairqueue"
)

// The limits are part of the format, because apply rejects a Change that exceeds one.
const (
	maxTenantCount = 1024
	maxNameBytes   = 256
	maxPrefixBytes = 256
)

var (
	// ErrInvalid rejects a Change.
	ErrInvalid = errors.New("invalid tenant settings")
	// ErrNotFound rejects the deletion of an unknown tenant.
	ErrNotFound = errors.New("tenant not found")
	// ErrRateExceeded refuses a request that can succeed after a delay.
	ErrRateExceeded = errors.New("request rate exceeded")
	// ErrLimitExceeded refuses a request until the tenant frees watchers, leases or storage.
	ErrLimitExceeded = errors.New("tenant limit exceeded")
)

// Settings describes one tenant. A limit of zero means no limit.
type Settings struct {
	Name     string             `json:"name"`
	Priority fairqueue.Priority `json:"priority"`
	Weight   uint16             `json:"weight"`
	// MaxRequestRate, in requests per second, and MaxWatcherCount apply to each member.
	MaxRequestRate  uint32 `json:"max_request_rate"`
	MaxWatcherCount uint32 `json:"max_watchers"`
	MaxLeaseCount   uint32 `json:"max_leases"`
	// QuotaBytes limits the current keys and values under Prefix, whoever writes them.
	Prefix     []byte `json:"prefix,omitempty"`
	QuotaBytes int64  `json:"quota_bytes"`
}

func (s *Settings) checkFields() error {
	switch {
	case s.Name == "" || len(s.Name) > maxNameBytes || !utf8.ValidString(s.Name):
		return fmt.Errorf("%w: the name must be 1 to %d bytes of UTF-8, and has %d bytes", ErrInvalid, maxNameBytes, len(s.Name))
	case s.Weight == 0:
		return fmt.Errorf("%w: the weight must be at least 1", ErrInvalid)
	case len(s.Prefix) > maxPrefixBytes:
		return fmt.Errorf("%w: the prefix has %d bytes, and the limit is %d", ErrInvalid, len(s.Prefix), maxPrefixBytes)
	case s.QuotaBytes < 0:
		return fmt.Errorf("%w: the quota of %d bytes is negative", ErrInvalid, s.QuotaBytes)
	case s.QuotaBytes > 0 && len(s.Prefix) == 0:
		return fmt.Errorf("%w: the quota of %d bytes needs a prefix", ErrInvalid, s.QuotaBytes)
	}
	return nil
}

// Change creates, updates or deletes the tenant Name. A nil field keeps its value. The JSON form is part of the format.
type Change struct {
	Name            string              `json:"name"`
	IsDeletion      bool                `json:"delete,omitempty"`
	Priority        *fairqueue.Priority `json:"priority,omitempty"`
	Weight          *uint16             `json:"weight,omitempty"`
	MaxRequestRate  *uint32             `json:"max_request_rate,omitempty"`
	MaxWatcherCount *uint32             `json:"max_watchers,omitempty"`
	MaxLeaseCount   *uint32             `json:"max_leases,omitempty"`
	Prefix          *[]byte             `json:"prefix,omitempty"`
	QuotaBytes      *int64              `json:"quota_bytes,omitempty"`
}

func (c *Change) updateSettings(settings *Settings) {
	assignUnlessNil(&settings.Priority, c.Priority)
	assignUnlessNil(&settings.Weight, c.Weight)
	assignUnlessNil(&settings.MaxRequestRate, c.MaxRequestRate)
	assignUnlessNil(&settings.MaxWatcherCount, c.MaxWatcherCount)
	assignUnlessNil(&settings.MaxLeaseCount, c.MaxLeaseCount)
	assignUnlessNil(&settings.Prefix, c.Prefix)
	assignUnlessNil(&settings.QuotaBytes, c.QuotaBytes)
}

func assignUnlessNil[Value any](destination, source *Value) {
	if source != nil {
		*destination = *source
	}
}
