# Concurrent lists of users or tenants OOM-killed the member

**Found by** the HTTP/2 tester.

**Symptom.** 300 callers of `UserList`, or 400 of the tenant list, killed a member of 128 MiB within seconds.

**Cause.** Each call built its response first, and held it uncharged while it waited for memory or for a processor. `RoleList`, `Status`, `Alarm`, `MemberList` and the dump of the users for a migration did the same.

**Fix.** `responseBuilder` builds one such response at a time. If it gets no memory at once, it drops the response, waits, and builds it again. `LeaseLeases` reserves again if the leases have grown during its wait.

**Cost.** These calls use one core for each method, and a call that waits builds twice.

**Tests.** `TestConcurrentUserListsStayWithinBudget`, `TestConcurrentTenantListsStayWithinBudget`.
