# A large Status response waited for memory that it already held

- **Found by** the memory tester, as a lead.
- **Symptom.** With 1,024 alarms, 256 clients that granted no window left 62 MB unaccounted in 512 MiB.
- **Cause.** The handler built the response, and then waited for `control_messages`.
- **Fix.** A response of `Status`, `Alarm` or `MemberList` above 4 KiB is refused if its memory is not free.
- **Cost.** Such a call can get a retryable error where it waited.
- **Test.** `TestLargeStatusResponseDoesNotWaitForMemory`.

A related lead broke no promise. Each watch stream that waits for memory has a goroutine, of about 2.3 KiB, that is not charged. With `watch_streams` full and all 21,000 streams waiting,
anonymous memory peaked at 58% of 512 MiB, and live memory stayed below the accounted.
