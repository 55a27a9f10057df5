# A failed log read in a campaign panicked

- **Found by** the reviewer of the library contracts, by reading.
- **Symptom.** In the simulation, a campaign panicked with `raft log is corrupt`.
- **Cause.** The Raft library searches the unapplied entries before a campaign, and panics at any error. An entry can leave the cache after the member has checked it, and the disk read can fail.
- **Fix.** After an error the member does not campaign. Its apply meets the error again, and handles it.
- **Cost.** None.
- **Test.** `TestConnectedMajorityServesBesideFullAndDemotedVoters`.
