# Removing a stopped voter left a full disk in every quorum

- **Found by** the membership tester.
- **Symptom.** Beside a full voter, the removal of a stopped one timed out. That voter returned, committed its own removal and exited, and no write committed again.
- **Cause.** The removal of an inactive voter skipped the result of the disk probe.
- **Fix.** A majority of the remaining voters must always store the probe. A leader's own removal also had no deadline, and blocked all writes while its transfer failed; it now ends after the request's timeout.
- **Cost.** The removal of a dead voter is refused if the others need over 3 election timeouts for one entry.
- **Test.** `TestConnectedMajorityServesBesideFullAndDemotedVoters`.
