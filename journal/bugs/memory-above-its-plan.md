# Memory reached 85.3% of the budget

**Found by** two of seven [random overload runs](../random-overload.md#seven-runs-of-one-hour) of one hour, on saturated cores, with grpc-go's server. No member exceeded its budget.

**Suspected cause.** The monitor changes what it withholds only after a garbage collection, which can take seconds there. Until then the pools borrow on, even above 83%. No run has confirmed that.

**Open.** The runs on the own HTTP/2 server, which had their cores to themselves or were shorter, stayed below 80%, so a change of the monitor could not be checked against the symptom. None was made.

**Test.** `TestLedgerLendsNothingAboveThePlanDuringACollection` is expected to fail. It shows the suspected cause, and not the peak.
