# The recovery from NOSPACE removed the fence of a former source

- **Found by** an operator tester.
- **Symptom.** After a planned switch, `etcdctl alarm disarm` with the endpoints of both clusters made the former source accept writes. The new cluster lacked 6 to 13 of 20 acknowledged Puts.
- **Cause.** The fence is a CORRUPT alarm, and that command removes every alarm of whichever cluster answers.
- **Fix.** A Levee member refuses to remove a cutover's fence unless the call comes from `levee migrate`. Marking the fence as final after the promotion would have missed a cutover that is killed then, and `promote`.
- **Related.** `levee migrate promote` with both clusters' endpoints reported success if it reached a fenced source that had once been promoted itself. It now fails.
- **Cost.** A source whose target is lost needs `levee migrate unfence`. An etcd source can still be disarmed, but its cutover stops it.
- **Tests.** `TestOnlyMigrateRemovesTheFenceOfAFormerSource`, `TestPromotionDoesNotTakeAFencedSourceForItsTarget`.
