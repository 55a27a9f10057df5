# Heartbeats of an earlier term filled a stalled disk's queue

- **Found by** seed 486 of `TestRandomReplacements`.
- **Symptom.** A member in a later term than the leader queued responses beyond `Limits.UnwrittenBytes` while its disk was stalled.
- **Cause.** Heartbeats were exempt from that limit, because their responses need no write. The library answers one of an earlier term with a response that waits for the disk.
- **Fix.** Only heartbeats of the current or a later term are exempt.
- **Cost.** None.
- **Test.** `TestLiveness`: "stalled disk meets heartbeats of an earlier term".
