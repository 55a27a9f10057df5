# Bursts of Puts on several connections were refused without a wait

- **Found by** a test that failed in one of three runs and was skipped; the transport tester found its cause.
- **Symptom.** An idle member of 128 MiB refused up to 61 of 1,000 Puts on 8 connections at once.
- **Cause.** A connection took the memory of another's newest writes, whose requests were arriving, before it considered a pause. A connection's first call could not pause. Nor could a reader whose admitted calls all still lacked their DATA frames.
- **Fix.** A write cannot be preempted in its first second. A connection's only call waits like the later ones. A reader also pauses while another connection has running writes, since those free memory without it. The skipped test runs again with its load unchanged.
- **Other attempts.** The first two changes alone left about 30 refusals in 15 rounds. A trace showed that all came from the third cause.
- **Cost.** A client that withholds writes keeps their memory for 1 s instead of 0.5 s. [Other bursts](burst-cannot-wait.md) were still refused.
- **Test.** `TestWriteIsNotPreemptedBeforeTheMaximumDelay`, `TestFirstWriteOfAConnectionWaitsBeforeItsRefusal`, `TestReaderWithOnlyOpenCallsWaitsForThoseOfAnotherConnection`.
