# Changes during the stop command were lost

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** A fenced etcd acknowledged the deletion of a user, or writes after `alarm disarm`, or in etcd 3.5 a deletion after a `NOSPACE` alarm. The cutover succeeded without them.

**Cause.** Nothing was checked after the last comparison.

**Fix.** The cutover watches every member and polls the auth revision and the fence until the source has stopped. A change kills the stop command and aborts. A running `levee migrate` does the same for a cutover that was killed.

**Cost.** Three calls to the source every 20 ms during the stop. A change of users between the last poll and the stop stays undetectable, because etcd accepts it under every alarm and reports it only when asked.

**Tests.** `TestChangeOfAFencedEtcdEndsTheCutover` in `test/migration`; `TestDisarmedFenceEndsTheStop` in `follow`. `TestChangeOfUsersJustBeforeTheStopIsNotLost` shows what remains.
