# Readers of a standby saw a part of a reload

**Found by** the backup, migration and leads testers, and the reviewer. Release 0.4.0 has it.

**How it showed.** Serializable lists, verified backups, the archive and a standby of the standby had half of a Txn.

**Cause.** The phase was checked before the waits that precede the choice of a revision. `levee backup` and `levee migrate` passed every check, because the command that loads must read its target.

**Fix.** The applier counts finished loads. A response is sent only if no load has overlapped its call so far, which a watch checks for each message. The commands say whether a cluster is their target, their source or the archived one, and only a target is readable during a load.

**Failed attempt.** The first version missed watches, whose messages take another path. The script showed that.

**Cost.** A call that merely overlaps a load fails with `Unavailable`. An archive and a chained standby wait for the load.

**Tests.** `TestReloadFailsTheCallsThatHaveStartedBefore` and `TestEveryMethodAndRouteInEveryPhase` in `follow`.
