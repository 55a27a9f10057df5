# A slow but clean stop reported an error

**Found by** a failure of `TestProbesTellALiveMemberFromAReadyOne` on a saturated machine.

**How it showed.** `Stop` returned `context deadline exceeded`, although the member had stopped completely.

**Cause.** The timeout of 2 s is meant for the hand-over. Its error was also returned when the last fsync ended after it, which the member waits for in any case.

**Fix.** That error is dropped. The limit of 40 s on the whole stop remains.

**Cost.** None.

**Tests.** `TestStopBesideASlowFsyncSucceeds` in `server/member`.
