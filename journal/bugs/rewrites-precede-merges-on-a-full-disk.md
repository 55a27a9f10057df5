# On a nearly full disk, writes waited for a merge that was never chosen

**Found by** reading, after [the same stall with incomplete merges](incomplete-merges-delay-writes.md).

**Cause.** Back-pressure delays writes above 24 runs if a merge fits. On a nearly full disk, every file with 1/24 of garbage was rewritten first, and an estimate ran no merge between its files. Steady compaction always leaves such a file.

**Fix.** Above the run count at which back-pressure starts, the merge comes first on any disk. Both use one constant, one count and one choice of the merge.

**Cost.** On a nearly full disk, rewrites wait while there are over 24 runs.

**Test.** `TestRunCountThatDelaysWritesIsReducedFirst` checks the choice for 2,000 random layouts and disk states.
