# A renamed member served the directory of an earlier cluster

- **Found by** a tester of the fixes.
- **Symptom.** A voter of three started under another name with the directory of its earlier cluster of one, while its peers were paused. It answered a stale read and acknowledged a Put.
- **Cause.** A cluster record under another name never refused a directory, because it might be another container's.
- **Fix.** Such a record counts if it is in the member's state directory and has one of its peer URLs.
- **Cost.** Containers that share a state directory, a data path and a peer URL are taken for one member.
- **Test.** `TestRenamedMemberRefusesTheDiskOfAnEarlierCluster`.
