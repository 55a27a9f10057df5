# A full member refused the renewals on the HTTP/2 connection of a watch

**Found by** the transport tester, as a regression of allowing concurrent HTTP/2 requests. It was in no release.

**Symptom.** An established gateway client with one watch got 503 for each call once other clients had filled the member, and lost its lease.

**Cause.** Each request after the first was charged only to the pool `connections`, which watches and connections can exhaust.

**Fix.** If that pool has no memory, the call is charged to the pool of its class, such as `lease_renewals`. Until then it keeps the charge of an opening request.

**Cost.** Such a call does not wait for that charge: it gets 503 while its class is overloaded too.

**Test.** `TestFullMemberServesCallsOnTheHTTP2ConnectionOfAWatch`.
