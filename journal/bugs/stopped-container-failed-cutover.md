# A stopped container did not count as stopped

**Found by** the tester of the cutover's fixes. The proof of a stop had introduced it.

**How it showed.** After a stop command that also removed the members' addresses, as `docker stop` does, neither cluster served.

**Cause.** Only a refused connection counted, and an address that is gone refuses nothing.

**Fix.** A member has also stopped if it closed its stream after the stop command began, and no connection to it can be made. A stream that times out, or ended earlier, proves nothing. For a learner, which has no streams, the failed connection suffices.

**Cost.** A learner that is cut off and keeps running can still answer serializable reads.

**Tests.** `TestUnreachableMemberHasStoppedOnlyIfItClosedItsStreamDuringTheStop` in `follow`.
