# A promotion ended live leases if the standby never reached the last listing

**Found by** the tester of the standby's leases.

**How it showed.** The standby was down while `levee migrate` spooled steady writes. A client released a lock and kept its lease. 20 s later the source was lost, 2 ms after a listing. The standby returned, caught up and was promoted, and the lease was gone.

**Cause.** The command keeps only the newest listing, and used it once the copier had reached its revision. Without the source, the copier stops at the first revision that no check of users covers, or that follows a change of users. Both can precede the listing, so no deletion of the whole outage was confirmed.

**Not built.** A check of users with each listing would not help after a change of users. A queue of listings would multiply their memory.

**Fix.** Before the copier waits for the source's users, it applies the waiting listing at its own revision. A lease in a later listing was not revoked earlier. An unlisted one is removed if it has no key, and otherwise loses its key in a revision that is not confirmed yet.

**Cost.** A keyless lease that the source has already ended can leave the standby at an earlier revision. A later Put in the backlog adds it again, with a TTL of 60 s until its removal.

**Test.** `TestPromotionKeepsALeaseWhoseListingFollowsAnUncopiedChangeOfUsers`.
