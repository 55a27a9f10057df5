# Memory reached 85.3% of the budget

**Found by** two of seven [random overload runs](../random-overload.md#seven-runs-of-one-hour) of one hour, on saturated cores, with grpc-go's server. No member exceeded its budget.

**Seen again** at ba181f3e, with 85.2% of 128 MiB in round 16 of seed 790060384. About 400 watchers that do not read their sockets got large events at once, and the sockets took 20 MiB instead of 6.4.
The member closes a socket only after it has stalled for a whole sweep, so the first of 367 was closed when the monitor was already shedding. Nothing limited the sum of the sockets before that.

In that round, the store's back-pressure also refused all writes for 22.5 s, which was [another bug](back-pressure-stops-all-writes.md).
The round alone, and after its two predecessors, was valid at that commit and at 06ca9725, with 73 to 77%.

**Causes.** Linux compares `TCP_NOTSENT_LOWAT` only when it starts a segment, and fills that up to 64 KiB. So a socket with a limit of 16 KiB held about 70 kB, which no reservation covered.
Also, the monitor changed what it withholds only after a garbage collection, which can take seconds on saturated cores. Until then the pools borrowed on, even above 83%.

**Fix.** While its limit is at most 64 KiB, a writer polls its socket after every half of the limit, for gRPC and the gateway. Above 83%, the monitor withholds all unused memory at once.
With about 400 unread watchers and Puts of 260 kB in 128 MiB, the sockets peaked at 8.6 and 8.0 MiB instead of 19.5. Two repetitions of the run of 30 minutes peaked at 79.4% and 79.0%.

**Cost.** One more system call for each write of a connection with small batches. Its effect on throughput was not measured.

**Limit.** The sum of the sockets is still enforced only by the sweep. A burst can add 16 to 48 KiB for each connection before that.

**Tests.** `TestUnreadSocketHoldsItsLimitAndOneWrite` and `TestLedgerLendsNothingAboveThePlanDuringACollection`.
