# One client's overlapping ranges stopped all watches of a member

- **Found by** the watches tester.
- **Symptom.** With 200,000 distinct ranges that all contain the written keys, another client's watch was silent, also 90 s after that client had left. With 8,000
  it fell 25 s behind.
- **Cause.** The dispatcher visited every matching range for each of up to 4,096 events, under the mutex of the hub. Removing the watchers took that mutex once for
  each.
- **Fix.** The dispatcher sorts the events of a step by key, and visits each range once. A segment tree gives the first and the last event in it. A stream removes
  its watchers in one acquisition. After a match of over 10 ms, a dispatcher that is current pauses as long, so that watches can be created and canceled.
- **Cost.** One sort for each step while any range is watched. Until such a client is evicted, a step still takes time in proportion to its watches.
- **Test.** `TestMatchingCostIsNotTheProductOfEventsAndRanges`. `TestIntervalIndexEqualsLinearSearch` checks the results.
