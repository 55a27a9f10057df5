# A failed start deleted a sole voter's index

- **Found by** the storage tester.
- **Symptom.** With Pebble's empty `marker.manifest` file missing, a sole voter exited with "left in place", and none of its 15 tables was left. Putting the file back did not help.
- **Cause.** The store opened Pebble for writing before it compared the index with the value store. Pebble deletes the tables that its manifest does not name. The value store does
  the same with runs, and the log cuts off what looks like a torn write.
- **Fix.** A start first opens the log and the store read-only, and reads the identity. It opens them for writing only if they are complete and agree.
- **Rejected.** `ErrorIfNotExists` covers only the marker, not a manifest with a damaged end.
- **Cost.** A start reads the manifests, the ends of each table and the last segment twice; see [verification-cost.md](../verification-cost.md).
- **Tests.** `TestFailedStartOfASoleVoterChangesNoFile`. `TestRandomDamageIsHarmlessOrDetected` compares all files before and after each inspection.
