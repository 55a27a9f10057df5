# A reused Cache kept the previous range

- **Found by** the clients tester.
- **Symptom.** After a `Mirror` of `/a/`, a `Mirror` of `/b/` on the same `Cache` showed the keys of `/a/` and lacked its own, if nothing was written in between.
- **Cause.** `Commit` took an unchanged position to mean that its pending changes were left over from a `Mirror` that had ended, and discarded a complete list.
- **Fix.** The session tells the `Cache` that its list is complete, and a complete list is always applied.
- **Rejected.** Telling the `Cache` to discard before a `ResumePosition` instead. A `View` that forwards to a `Cache` without embedding it gets neither call, and
  would then commit half a list.
- **Cost.** None. Such a forwarding `View` still needs a new `Cache` for another range.
- **Test.** `TestReusedCacheHasOnlyItsLastCompleteList`.
