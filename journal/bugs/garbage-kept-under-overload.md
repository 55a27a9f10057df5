# Under sustained writes, compacted values stayed on the disk

- **Found by** a benchmark of sustained writes.
- **Symptom.** After 150 s, a store of 4.9 GB had 2.6 GB of garbage. That run had another merge policy; a test shows the cause with this one.
- **Cause.** A merge drops only garbage that an estimate has shown. The estimate ran before the loop over the due merges, and that loop did not end.
- **Fix.** The loop estimates again between files.
- **Cost.** While merges are due, estimates take up to an eighth of their time.
- **Test.** `TestRunningMergeDropsVersionsThatAreCompactedMeanwhile`.
