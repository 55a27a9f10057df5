# Incomplete merges delayed writes without becoming urgent

**Found by** the fleet benchmark, in which back-pressure stopped a voter's writes for 90 s, and then by reading.

**Cause.** Back-pressure counts each input of an incomplete merge as a run, and the merge policy counted the merge as one. With two such merges, writes were delayed while file rewrites still came first.

**Fix.** Both use the same count. The fleet benchmark was not repeated.

**Cost.** Beside a wide merge, rewrites of garbage wait, and new runs merge sooner.

**Test.** `TestIncompleteMergesThatDelayWritesPrecedeRewrites`.
