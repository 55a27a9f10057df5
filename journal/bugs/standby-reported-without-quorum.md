# `levee status` reported a healthy standby as without a quorum

**Found by** a tester of the operator's tools. Release 0.4.0 has it.

**How it showed.** The command failed with "no quorum" on every cluster that follows another.

**Cause.** A standby's `/health` failed before its linearizable read, and the command took every failure but an alarm for that of the read.

**Fix.** A standby makes the read too, and reports each failure on its own line. The command ignores the line that says it follows.

**Cost.** One linearizable read for each probe of a standby.

**Test.** `TestCheckCluster` in `clusterstatus`.
