# A lagging member executed calls that the cluster forbade

**Found by** the tester of Auth and the checker of recorded requests.

**How it showed.** Through a paused follower, an anonymous client revoked a lease and compacted after `auth enable`. A deleted administrator raised an alarm, added a member and read later password hashes. `LeaseLeases` listed a lease with an unreadable key.

**Cause.** Apply took a revoke or compaction without a permit for a member's own, and an alarm never had a permit. The other calls were authorized only before the member had caught up.

**Fix.** While Auth is off, such commands carry a permit that is invalid once it is on; release 0.4.0 applies it alike. Changes of members are authorized after a linearizable read. Password hashes and lease lists are authorized in the state that is sent.

**Cost.** Three bytes in those commands, and one linearizable read for each maintenance or membership call.

**Tests.** `TestMemberThatHasNotAppliedAuthEnableExecutesNoAnonymousCall`, `TestLaggingMemberExecutesNoCallOfADeletedAdministrator` and `TestLaggingMemberListsNoLeaseWithAnUnreadableKey` in `auth`.
