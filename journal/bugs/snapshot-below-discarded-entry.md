# A restarted follower could not replace discarded data

- **Found by** the membership tester.
- **Symptom.** After a discard through entry 408, the leader died and the third voter restarted. Its snapshot ended at entry 407, and was refused forever.
- **Cause.** A voter writes its commit index only together with entries. It could not commit entry 408 again without the voter that had no data.
- **Fix.** The offer waits until a majority stores an empty entry that was proposed after that commit.
- **Rejected.** Accepting the older snapshot, which ends the floor for votes.
- **Cost.** One entry, and half a second, for each discard.
- **Test.** `TestConnectedMajorityServesBesideFullAndDemotedVoters`.
