# A test of elections failed beside the simulations

- **Found by** a run of the whole test suite.
- **Symptom.** In `TestCallsThatRequireALeaderWaitForAnElection`, a restart and an election took over 6 s. A `Status` call had waited 0.3 s for its goroutine.
- **Cause.** Inferred: starvation. 32 packages ran and were linked at once, each with 32 threads. In 64 runs of the test alone, 16 at a time, the election took at most 0.6 s, and once 1.9 s, when the member with the longer log waited out its election timeout.
- **Fix.** `make unit-test` runs the simulations first, and then the packages with real timeouts, eight at a time. The test is unchanged.
- **Cost.** About a minute of test time.
- **Test.** The test itself.
