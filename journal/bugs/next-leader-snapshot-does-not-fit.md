# After a discard, only the first leader's snapshot fitted

- **Found by** the membership tester.
- **Symptom.** A full voter discarded its data, and the leader died during the transfer. The next leader's snapshot had garbage, was refused every 8 s, and no write committed.
- **Cause.** The offer checked only the leader's snapshot, and a member without data no longer reported the size that fits.
- **Fix.** Voters report their snapshot sizes and shrink them on request. The offer needs a majority whose snapshots fit, and the member keeps reporting.
  It also clears its record of the discard after the installation, because a later corruption counted as another discard.
- **Cost.** Followers defragment too, and the discard waits for them.
- **Test.** `TestConnectedMajorityServesBesideFullAndDemotedVoters`.
