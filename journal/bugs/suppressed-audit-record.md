# A user could suppress the audit record of a range delete

**Found by** the tester of Auth, by reading.

**How it showed.** A range delete that times out can take effect, but counted as a failure, and only 100 of those are logged in a burst.

**Cause.** The rate limit covered all errors.

**Fix.** An authorized request whose outcome is unknown is always logged.

**Cost.** More records during an outage: one for each such call.

**Tests.** `TestEveryRangeDeleteWithAnUnknownOutcomeIsAudited` in `auth`.
