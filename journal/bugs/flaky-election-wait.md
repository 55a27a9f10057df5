# A test of elections failed beside the simulations

- **Found by** a run of the whole test suite.
- **Symptom.** In `TestCallsThatRequireALeaderWaitForAnElection`, a restart and an election took over 6 s. A `Status` call had waited 0.3 s for its goroutine.
- **Cause.** CPU starvation. 32 packages ran and were linked at once, each with 32 threads. In 64 runs of the test alone, 16 at a time, the election took at most 0.6 s, and once 1.9 s, when the member with the longer log waited out its election timeout.
  With 24 copies on one core, 3 of 96 runs failed in that way. With 28, the restart and the election took 4.4 s in the median, of the 6 s for which a member lets a call wait.
  In the two slowest of those runs, the member took 2 to 3 s to open its first listener, and one election took 2.9 s more.
- **Fix.** `make unit-test` runs the simulations first, and then the packages with real timeouts, eight at a time. The test is unchanged.
- **Cost.** About a minute of test time.
- **Test.** The test itself.
