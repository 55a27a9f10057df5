# `levee tenant set --quota 0.5` removed the quota

**Found by** the tester of documented contracts, as a lead.

**How it showed.** The command succeeded, and the prefix had no limit.

**Cause.** The size was truncated to 0 bytes, which means no limit.

**Fix.** Every size flag refuses a value between 0 and 1 byte.

**Cost.** None.

**Test.** `TestFractionOfAByteIsNotTakenForZero` in `config`.
