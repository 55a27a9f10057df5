package fairqueue

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// Priority orders tenants. The zero value is Normal.
type Priority int8

// The priorities. While several have waiting requests, each gets priorityRatio times the share of the next lower one.
const (
	Low Priority = iota - 1
	Normal
	High
)

const priorityRatio = 32

var priorityNames = []string{"low", "normal", "high"}

func (p Priority) String() string { return priorityNames[p-Low] }

// MarshalText implements encoding.TextMarshaler.
func (p Priority) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Priority) UnmarshalText(text []byte) error {
	index := slices.Index(priorityNames, strings.ToLower(string(text)))
	if index < 0 {
		return fmt.Errorf("priority %q must be one of %q", text, priorityNames)
	}
	*p = Low + Priority(index)
	return nil
}

// Tenant is a user or a certificate name with its settings. The zero value stands for all callers that have no settings.
type Tenant struct {
	Name     string
	Priority Priority
	// Weight is the tenant's share relative to the others of its priority. Zero counts as 1.
	Weight uint16
}

type tenantKey struct{}

// AttachTenant returns a context whose requests wait as those of tenant. ctx must have no other tenant.
func AttachTenant(ctx context.Context, tenant Tenant) context.Context {
	if tenant == (Tenant{}) {
		return ctx
	}
	return context.WithValue(ctx, tenantKey{}, tenant)
}

// GetTenant returns the argument of AttachTenant, or the zero Tenant.
func GetTenant(ctx context.Context) Tenant {
	tenant, _ := ctx.Value(tenantKey{}).(Tenant)
	return tenant
}
