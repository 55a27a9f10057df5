package tenant

import "context"

type (
	quotaVersionKey struct{}
	callerNameKey   struct{}
)

// AttachQuotaVersion returns a context whose Txn has been checked against the quotas of quotaVersion.
func AttachQuotaVersion(ctx context.Context, quotaVersion uint64) context.Context {
	if quotaVersion == 0 {
		return ctx
	}
	return context.WithValue(ctx, quotaVersionKey{}, quotaVersion)
}

// GetAttachedQuotaVersion returns the argument of AttachQuotaVersion, or 0.
func GetAttachedQuotaVersion(ctx context.Context) uint64 {
	quotaVersion, _ := ctx.Value(quotaVersionKey{}).(uint64)
	return quotaVersion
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
