# The other standby of a fenced source looked current

**Found by** the operations tester.

**How it showed.** After a cutover to one of two standbys, the other reported lag 0. Its archive had an age of 1 s, and `extract --time` omitted the new cluster's writes.

**Cause.** The standby's complete time advanced whenever it had the source's revision, which a fenced source keeps forever.

**Fix.** A read of the revision counts only if the source has no `CORRUPT` alarm after it. The command prints `lag unknown` with the reason.

**Cost.** Twenty more reads of the source each second. They use `Status`, because etcd's `Alarm` writes to its log.

**Test.** `TestOtherStandbyOfAFencedSourceIsNotComplete` in `follow`.
