# A cutover did not check which clusters it was given

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** A cutover into another source's promoted target reported success. One from a standby left the real source writable, a wrong endpoint fenced an unrelated cluster, and a source member of release 0.3.0 ignored the fence.

**Cause.** The cluster ID was checked only with the revision, and the source's phase and format never.

**Fix.** An interceptor checks the cluster ID of every response, and a read on the same member precedes each call with an effect. A cutover requires format 5 of each Levee cluster, and a source that follows none. For a promoted target, the commands compare the ID and the fence of a source that answers.

**Cost.** A Levee source must be upgraded before a cutover. Repeating a finished cutover waits 3 s for its stopped source.

**Tests.** `TestCutoverChecksWhichClustersItWasGiven` in `follow`; `TestCutoverRefusesASourceOfAnEarlierRelease` in `test/migration`.
