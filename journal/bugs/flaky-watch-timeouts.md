# Four watch tests timed out on a contended virtual machine

- **Found by** a full test run.
- **Symptom.** The watch package took 389 s instead of 46 s, and streams were evicted as lagging. The machine had 30% system time and 46% steal.
- **Cause.** Inferred: the race detector remaps memory for large allocations, and each remapping waits for every virtual CPU that runs the process. Each test process had 32 threads and 32 parallel tests.
- **Fix.** The simulation packages run with 8 threads each. That was not enough, so `GORACE` also turns the remapping off, which cut the watch package's page faults from 3.1 to 1.5 million and its system time from 50 to 24 s, in one pair of runs. No test changes.
- **Cost.** These packages run at most 8 tests at a time.
- **Test.** `make unit-test`.
