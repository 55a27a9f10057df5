# An earlier point of a standby's archive had leases of 60 s

**Found by** the tester of the standby's leases.

**How it showed.** `levee backup` archived a healthy standby. A restore to the revision of a Put gave its lease of an hour a TTL of 60 s, for 8 to 11 of 12 keys.

**Cause.** A standby gives a new lease 60 s until its next listing. The archive recorded that as any other TTL, and the final one seconds later. A restore looked beyond its point only for leases without any TTL.

**Not built.** Treating such a lease as unread would keep the archive's head behind every lease that is really granted with 60 s.

**Fix.** `playFinalTTLs` reads the following minute of a standby's archive for the restored leases of 60 s, including the snapshot's. It stops for a lease at its removal. No format changes.

**Cost.** A restore to an earlier point with a lease of 60 s reads one more segment, and from a standby's archive up to a minute of them.

**What remains.** The TTL stays 60 s if the standby lacked the final one for that minute, or release 0.4.0 wrote the archive.

**Test.** `TestEarlierPointOfAStandbysArchiveHasTheFinalTTLs`.
