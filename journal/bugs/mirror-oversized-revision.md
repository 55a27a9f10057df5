# Mirror repeated a revision above 2 GiB without end

- **Found by** the clients tester.
- **Symptom.** With `IncludesPreviousValues`, one large `DeleteRange` caused 21 evictions in 60 s at the same position.
- **Cause.** `Mirror` never asked for fragments, and retried every eviction.
- **Fix.** After that eviction it asks for fragments, and commits after the last. If a stream fails between fragments, the next one skips the events that the view
  has. If the revision is compacted meanwhile, `Mirror` lists again.
- **Rejected.** Listing again at once loses the previous values that the caller asked for. Always asking for fragments would leave a view with a part of a revision
  whenever a call is canceled within one above 2 MiB.
- **Cost.** One eviction for each such `Mirror`.
- **Test.** `TestOversizedRevisionArrivesOnceInFragments` and `TestCompactionBetweenFragmentsCausesAFullList`.
