# A repeated `promote --discard-reload` reported a revision that the source never had

- **Found by** an operator tester, by reading.
- **Symptom.** After a discard had written its keys, the next command claimed the source's data up to the discard's own revision, and so understated the loss.
- **Cause.** The end of the discard erased the revision from before the reload.
- **Fix.** The discard stores that revision in the record of the source's history.
- **Test.** `TestStandbyIsPromotedAfterLosingItsSourceAndItsWorkDirectoryInAReload`.
