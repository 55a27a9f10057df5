# Leases that had ended counted against a standby's limit

- **Found by** the tester of standbys.
- **Symptom.** After many cycles of grant, Put and revoke, `levee migrate` exited with `too many leases` at every start, although the source was far below the same limit. If the source was lost by then, so was the spool.
- **Cause.** Each Put added its lease, and a removal waited until the target had the source's revision at a listing. The target thus needed room for every lease of a backlog.
- **Fix.** The copier counts the target's leases. At the limit it removes leases that have no key in the target, the unlisted ones first; a later Put or listing adds them again. A listing adds a lease only if there is room, or if the source really has too many.
- **Cost.** At the limit, one call to the target for each candidate. If no unlisted lease frees room, listed ones without keys are removed, a sixteenth of the limit at a time. A promotion before the next listing lacks those.
- **Test.** `TestEndedLeasesOfABacklogDoNotCountAgainstTheLimit`.
- **Limit.** A standby with a member of release 0.4.0 does not report its limit, and still fails. Upgrade it, or compact the source to force a reload (`TestStandbyOfAnEarlierReleaseCopiesABacklogOfEndedLeases`). No fix was attempted.
- **Without the fix.** If the command ignores the target's limit, the standby of `TestEndedLeasesOfABacklogDoNotCountAgainstTheLimit` never catches up.
