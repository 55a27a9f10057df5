# One member refused Puts below a quota, and exceeded it

**Found by** the tester of Auth and the checker of recorded requests.

**How it showed.** Puts were refused while a prefix held two thirds of its quota. Beside deletions it reached 122%, and with Puts that timed out 550%.

**Cause.** A refusal counted the reservations of running overwrites as stored. An overwrite near the quota reserved nothing, although a deletion could precede it. A reservation ended with its call, while the proposal could still commit.

**Fix.** Every Put reserves its full size until it is measured or cannot commit. One that does not fit waits for the earlier ones, with later ones behind it, and stored bytes alone decide. After a timeout, the member first commits a command without effect, because its proposals commit in order. A linearizable read was rejected for that: a forwarded proposal can outlast it.

**Cost.** A nearly full prefix takes one Put at a time on each member. The tester of this fix measured 1,400 overwrites a second on a full prefix, against 19,500 before, and a slower disk would have refused them. So from format 5, where [apply checks the growth](quota-across-members.md), a Put that enlarges no key needs no reservation.

**Tests.** `TestOverwritesInProgressCauseNoRefusal`, `TestOverwritesOfAFullPrefixDoNotWaitForEachOther`, `TestOverwriteAfterADeletionStaysWithinTheQuota` and `TestPutsThatTimeOutKeepTheirReservationsUntilTheyAreResolved` in `limits`.
