# The gateway ignored a certificate's tenant

**Found by** the tester of Auth.

**How it showed.** With Auth off, a certificate with `--max-leases 2` got 50 leases over JSON, and its range delete was audited without a caller.

**Cause.** The gateway hid the common name from everything, although only its use as a user is unsafe.

**Fix.** The gateway passes the name on, and marks its calls so that `Authenticator.Identify` ignores it.

**Cost.** Tenants' limits now apply to their JSON calls.

**Tests.** `TestCertificateNamesATenantAndTheAuditedCallerInTheGateway` and `TestCertificateNamesNoUserInTheGateway` in `auth`.
