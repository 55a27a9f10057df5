# One long peer URL stopped every member at every start

- **Found by** the consensus tester and the memory tester.
- **Symptom.** After a `MemberAdd` with a URL of 750 kB, all members exited with `identity has 4500681 bytes`.
- **Cause.** The only limit was that of the identity file, which is written after the change has committed.
- **Fix.** A member's peer URLs, and its name with its client URLs, are limited to 4 KiB each. The start, the receiving member and the leader check that. The identity may have 16 MiB, so a cluster that was stopped in this way starts, and the member can be removed.
- **Cost.** A limit that etcd does not have.
- **Test.** `TestLeaderRefusesOversizedPeerURLs`.
