# An archive confused two grants of one lease ID

- **Found by** a developer who read the limits of [two](restore-has-half-a-revoke.md) [fixes](restored-lease-has-a-later-ttl.md).
- **Symptom.** An ID was revoked and granted with another TTL between two listings. Unless a new key followed, every restore had the old TTL until the next snapshot, also for an existing key that was attached to it. If a new key followed, a restore to a point before the revoke got the new TTL, from up to one `--interval` later.
- **Cause.** A listing has only IDs, so it showed no change. Only a Put of version 1 made the command read a recorded lease again. `extract` told grants apart only by a Remove lease.
- **Fix.** A new key still has its lease read again. As in a standby, 256 other leases are rechecked each second. The Set lease of a changed TTL has the last revision before the unread Puts, and `extract` omits it up to there.
- **Failed attempt.** A read for every Put. With 20,000 leases whose one key was updated every 4 s, the command took 14 s of CPU time in 30 s instead of 4 s, and the age reached 4 s instead of 2 s (one run). Exempting a Put that replaces the last Put of its lease helped only leases with one key, so the reads were [undone](updates-of-leased-keys-delay-the-archive.md).
- **Rejected.** A Remove lease before that Set lease follows the new keys in the segment, so a restore between them would give those the old TTL.
- **Cost.** Up to 256 more reads of a TTL a second. The field `revision` of an archive's Set lease is new, and earlier releases ignore it.
- **Open.** An existing key that is attached to the later grant has the earlier TTL until the recheck. A revision between the two reads can get the later TTL, or the lease without its keys. The command cannot do better: "Put, revoke, grant, Put" and "revoke, grant, Put, Delete, Put" give it the same events, listings and TTLs, and the first Put belongs to different grants. The member would have to record grants in its history.
- **Tests.** `TestRepeatedGrantWithoutKeysIsArchived`, `TestEachKeyIsRestoredWithTheTTLOfItsOwnGrant`. `TestExistingKeyIsArchivedWithTheTTLOfARepeatedGrant` and `TestKeyKeepsItsTTLIfItsGrantIsRepeatedBeforeTheNextRead` are expected failures.
