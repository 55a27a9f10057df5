# A deletion of few keys stopped apply again at each retry

- **Found by** [random overload](../random-overload.md): seed 31085503 in 2 GiB, rounds 8 and 9.
- **Symptom.** Each round began with a `DeleteRange` of at most 4,000 keys, and all writes timed out for 12 to 31 s. In goroutine profiles, apply was stepping through index blocks, and deleted nothing.
- **Cause.** An earlier round had left the reclaimed rows of 100,000 keys of 5 KB in that range. A walk asks for their compaction only after 65,536 steps of one iterator, whatever their size.
  And the `Writer` remembered an [empty range](../apply-stalls.md#a-deletion-that-was-repeated) only after 1,024 keys, of which reclaimed rows are none, so the client's retry walked them again.
- **Fix.** A step counts once for each 256 bytes of its key, and a deletion whose walk was sparse is remembered too. With the data in a tmpfs, the gaps fell from 12.1 and 22.3 s to 7.5 and 6.8 s. Those are single runs, and the machine's load also fell between them.
- **Cost.** Ranges of long keys are compacted sooner. The first walk still takes as long.
- **Test.** `TestDeletionOverReclaimedLongKeysIsNotRepeated`, which fails without either change.
