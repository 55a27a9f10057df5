# One reboot stopped five voters beside a demoted and a full one

- **Found by** the membership tester.
- **Symptom.** No write committed, `declare-lost` failed, and the leader's `/readyz` said `ok`.
- **Cause.** The leader polls when full disks block a barrier, but counted the dead voter as one that stores entries.
- **Fix.** Only responsive voters that are not demoted count. While they are no majority beside a full disk, every member fails `/readyz` and names the remedy.
- **Cost.** A load balancer that follows `/readyz` then sends no reads either.
- **Test.** `TestConnectedMajorityServesBesideFullAndDemotedVoters`.
