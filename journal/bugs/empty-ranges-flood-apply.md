# Txns with many empty ranges bypassed the limit on apply's queue

- **Found by** the developer who examined the service gaps of [random overload](small-client-starved.md), from reading.
- **Symptom.** Beside 1,000 concurrent Txns, each with 1,024 compares of empty ranges, another client completed 4 Puts in 20 s, with gaps of up to 7.1 s.
- **Cause.** The estimate of a Txn's cost counted only the keys in its ranges, so these Txns were exempt from admission. But apply opens an iterator and seeks for each range.
- **Fix.** A range also costs 1 KiB and the size of its bounds. The other client then completed 250 Puts, with a longest gap of 3.4 s. Both figures are from one run with one member, on a saturated machine.
- **Cost.** A write Txn with four or more ranges takes part in admission, and one with about 250 counts as large. The flood's own Txns fell from 1,730 to 1,209.
- **Test.** `TestTxnsWithManyEmptyRangesWaitForApply`.
