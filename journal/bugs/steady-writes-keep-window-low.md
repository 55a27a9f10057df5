# Steady small writes kept a connection's request window low

- **Found by** the tester of the lowered request window ([the fix](burst-cannot-wait.md) that caused it).
- **Symptom.** In 128 MiB, a connection with 2,500 writers of 3 kB sent 60 Puts of 100 kB once. From then on, over half of its small Puts were refused without their wait.
- **Cause.** The window rose only when few writes were incomplete, but a window of 1 KiB keeps each such Put incomplete for a round trip.
- **Fix.** It also rises when no write above one frame is being received, and four bursts' worth of smaller ones (about 128 in 128 MiB) have followed the last. In 15 runs, none was refused from 3 s after the burst.
- **Failed attempts.** Counting the small writes that were queued before the large ones raised the window inside the burst. Waiting for `largeReceiveCount` to reach zero left it low in one of eight runs: small writes without memory count there too.
- **Cost.** Of the 60 large Puts among those writers, 0 to 22 were refused without their wait (14 runs), against 0 to 10 before (10 runs). The difference was not diagnosed.
- **Test.** `TestConsecutiveSmallWritesRestoreTheWindowWhileOthersAreIncomplete`.
