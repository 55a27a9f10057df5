# A tenant at its request rate cannot resume its Mirrors

**Found by** the connector tester.

**Symptom.** After a follower stopped, 2 to 4 of 30 Mirrors still lacked a write after 20 s.

**Cause.** The check of the history ID before each watch is a `RangeStream`, which competed with the tenant's writers for its rate.

**Fix.** With the metadata `levee-info-only`, a `RangeStream` returns only its header, and is exempt like the watch that follows it.

**Cost.** A tenant can make read barriers beyond its rate, as it can with watches.

**Test.** `TestHistoryCheckIsExemptFromTheRequestRate`.
