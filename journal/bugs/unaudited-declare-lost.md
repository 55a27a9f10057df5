# `levee member declare-lost` left no audit record

**Found by** the tester of Auth.

**How it showed.** A voter was removed, and no record named the caller.

**Cause.** Only gRPC and gateway calls were audited.

**Fix.** `RequireRoot` audits the request's result or denial as `DeclareLostRequest`.

**Cost.** None.

**Test.** `TestDeclareLostIsAudited` in `auth`.

The tester of the access fixes found the same omission for a migration's `BeginStop` and `AbortCutover`: `TestEveryStepOfACutoverIsAudited`.
