# Memory reached 85.3% of the budget

**Found by** two of seven [random overload runs](../random-overload.md#seven-runs-of-one-hour) of one hour, on saturated cores, with grpc-go's server. No member exceeded its budget.

**Seen again** at ba181f3e, with 85.2% of 128 MiB in round 16 of seed 790060384. About 400 watchers that do not read their sockets got large events at once, and the sockets took 20 MiB instead of 6.4.
The member closes a socket only after it has stalled for a whole sweep, so the first of 367 was closed when the monitor was already shedding. Nothing limits the sum of the sockets before that.

In that round, the store's back-pressure also refused all writes for 22.5 s, while the previous round's 40,770 keys of 6.5 kB were being removed. That was not diagnosed further, and builds shared the machine.
The round alone, and after its two predecessors, was valid at that commit and at 06ca9725, with 73 to 77%.

**A second, suspected cause.** The monitor changes what it withholds only after a garbage collection, which can take seconds on saturated cores. Until then the pools borrow on, even above 83%.

**Open.** No fix was tried. The first cause needs a reservation for each socket's unsent output before the write.

**Test.** `TestLedgerLendsNothingAboveThePlanDuringACollection` is expected to fail. It shows only the second cause.
