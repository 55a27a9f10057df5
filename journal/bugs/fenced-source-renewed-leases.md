# A fenced source renewed leases through a lagging member

**Found by** the migration and leads testers, and the reviewer. Release 0.4.0 has it.

**How it showed.** A follower with a full or hung disk confirmed renewals for minutes after the lease had expired on the target, so two clients held one lock. A paused member called the target's live lease expired.

**Cause.** Only the receiving member checked the fence, in its own applied state.

**Fix.** The leader marks its answers while the cluster follows or is fenced, and the member refuses its client. The leader renews without waiting for apply, so the cutover's listing of leases waits until the leader has applied the fence. A later leader finds it in its unapplied log.

**Cost.** One bit in the lease call's response, from format 5. One more leader call in a cutover.

**Tests.** `TestMemberThatLacksTheFenceDecidesOnNoLease` in `follow`; `TestWaitForLeaderApplyOutlastsABlockedApply` in `lease`.
