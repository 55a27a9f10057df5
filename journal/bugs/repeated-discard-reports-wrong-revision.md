# A repeated `promote --discard-reload` reported a revision that the source never had

- **Found by** an operator tester, by reading.
- **Symptom.** After a discard had written its keys, the next command claimed the source's data up to the discard's own revision, and so understated the loss.
- **Cause.** The end of the discard erased the revision from before the reload.
- **Fix.** The discard stores that revision in the record of the source's history.
- **Cost.** In format 5, the history IDs from 2^63 on, except the highest, mean a discard. The record no longer has the source's ID, so later sessions treat the source as diverged, and replace keys only after a comparison.
- **Test.** `TestStandbyIsPromotedAfterLosingItsSourceAndItsWorkDirectoryInAReload`.
