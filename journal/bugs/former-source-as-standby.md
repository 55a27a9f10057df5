# The manual's steps did not make a former source the standby

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** With new data directories, the members founded an empty cluster that `levee migrate` refused.

**Cause.** Their witness and state directories remember the earlier cluster, so the new one skips past its revisions. A store's revision never falls, so it cannot take the source's.

**Fix.** The steps and the error name all three directories. Letting such a cluster follow was rejected: it may have shown its revision to clients.

**Cost.** None.

**Tests.** `TestFormerSourceBecomesTheStandby` in `follow`.
