# A compaction inside a paused client's message ended its idle watches

- **Symptom.** 200 clients paused for 45 to 90 s during Puts of up to 1.4 MB and frequent compactions, on a member of 256 MiB. In two runs, 170 and 161 lost their connections, and their idle watches ended with `ErrCompacted`.
  `experimental/recipes` and `naming` ignore that error, so a held barrier would open.
- **Cause.** A begun gRPC message must be completed before anything else is sent on its stream. If its rest did not fit in a quarter of `watch_send`, and was compacted after its pin of 30 s had expired, the member closed the connection.
  clientv3 resumes an idle watch at the revision of its last response, which is compacted too.
- **Options.**

  | Option | Result |
  |---|---|
  | Keep the pin until the drain timeout | Not built. One paused client delays all reclamation for 10 minutes |
  | Pad the message, and address it to an unknown watch ID | Not built. A client that ignores watch IDs receives wrong values |
  | Reset only the stream | Not built. Its idle watches still resume at a compacted revision |
  | **Copy the rest of the revision to an unlinked file** | Chosen. It replaces the copy in memory |

- **Result.** In the same run, no client lost its connection, and all 200 idle watches continued.
- **Cost.** The member wrote 938 MB to disk instead of 806 MB. The files take at most an eighth of the spare space, and 64 MiB of copies share a descriptor.
- **A failed copy.** At first the sender continued from the store while its pin expired, so the bug remained on a full disk. The pin was renewed only by writes, so it could also expire during a wait for memory, or before the first piece.
  The sender now takes a new pin before the first piece, and a timer renews it until the revision is sent or copied. The first option is thus the fallback: reclamation waits for up to 10 minutes, after which a stalled connection is closed anyway.
  Progress notifications before the message would not help, because their revision is compacted too. A snapshot installation before the copy, or an unreadable copy, still ends the stream, as a restart of the member would.
- **Also fixed.** A value above the size of the cache was read again for each piece when several streams sent different ones. It is now copied once.
- **Test.** `TestCompactionInsideStalledMessagesEndsNoIdleWatch`, `TestCompactionAfterAFailedSpillEndsNoIdleWatch`, `TestSpillFaultLosesNoEvent` and `TestWatchesOfDifferentOversizedValuesLoadEachOnce`.
