# Silent endpoints kept `levee migrate` and `levee backup` from starting

**Found by** the migration tester and the backup tester. Release 0.4.0 has it.

**How it showed.** With two paused members first in the lists, every start failed after 15 s. The tester of the operator's tools found that one etcd follower with a hung disk, which still answers keepalives, kept the watch and so stopped the copy.

**Cause.** Each endpoint was tried for 10 s, in the same order.

**Fix.** After 250 ms, a call probes its member, and 250 ms later the others. It moves to one that answers first. A watch follows after 2 to 4 s without a response. Downloads do not move, because they delay the probe themselves.

**Cost.** One small read for each 250 ms of a slow call.

**Tests.** `TestSilentEndpointsDelayNoCommand` and `TestWatchLeavesASilentMemberBeforeItsConnectionTimesOut` in `follow`.
