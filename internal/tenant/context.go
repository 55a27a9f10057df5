package tenant

import "context"

type (
	quotaCheckKey struct{}
	callerNameKey struct{}
)

// QuotaCheck is the part of a member's check of a Txn that apply verifies. It is zero before version.Format5.
type QuotaCheck struct {
	// QuotaVersion is Set.GetQuotaVersion of the tenants that have decided.
	QuotaVersion uint64
	// Allowances has an element for each prefix with a quota that the Txn may grow.
	Allowances []Allowance
}

// IsZero reports whether c has nothing to verify.
func (c QuotaCheck) IsZero() bool { return c.QuotaVersion == 0 && len(c.Allowances) == 0 }

// AttachQuotaCheck returns a context whose Txn has passed check.
func AttachQuotaCheck(ctx context.Context, check QuotaCheck) context.Context {
	if check.IsZero() {
		return ctx
	}
	return context.WithValue(ctx, quotaCheckKey{}, check)
}

// GetQuotaCheck returns the argument of AttachQuotaCheck, or the zero value.
func GetQuotaCheck(ctx context.Context) QuotaCheck {
	check, _ := ctx.Value(quotaCheckKey{}).(QuotaCheck)
	return check
}

// AttachCallerName returns a context whose leases belong to the tenant name, if that exists when they are applied.
func AttachCallerName(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, callerNameKey{}, name)
}

// GetCallerName returns the argument of AttachCallerName, or "".
func GetCallerName(ctx context.Context) string {
	name, _ := ctx.Value(callerNameKey{}).(string)
	return name
}
