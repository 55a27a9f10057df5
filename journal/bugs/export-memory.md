# The export exceeded its memory budget

**Found by** the tester of the operator's tools.

**Symptom.** With 500 values of 1.5 MB and `--memory-budget 128MiB`, `levee snapshot export` was OOM-killed.

**Cause.** The external sort merged all runs at once, and held one block of each. A block is at least one value, and the number of runs grows with the data.

**Fix.** The merge holds only the next key of each run, which has 17 bytes, and reads a value when its row is the lowest. The read buffers share a fixed amount.
Sorting only references was the other option. It would have read the values from the store in random order.

**Cost.** See [the hang on a full disk](export-hangs-on-full-disk.md), which the same change fixed.

**Test.** `TestMergeDoesNotHoldAValueOfEachRun`.
