# The first count of a large prefix stopped the Puts of other tenants

**Found by** the tester of the core, by reading.

**Symptom.** After `levee tenant set` for a prefix with 8 million keys, Puts under another, nearly full prefix waited 3.6 s. Beyond 5 s they would have been refused.

**Cause.** The meter held its lock until it had counted the whole prefix, and a Put under a nearly full prefix needs a new measurement.

**Fix.** One measurement counts at most 8,192 keys of a prefix. The next applies the events of the keys that were counted, and continues. A caller waits only for the prefixes that it writes.

**Cost.** Until a count has ended, each measurement includes a part of it.

**Test.** `TestFirstCountOfALargePrefixDelaysNoOtherPrefix` in `limits`.
