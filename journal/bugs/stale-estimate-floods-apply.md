# Small range deletions queued for apply without a limit

- **Found by** [random overload](../random-overload.md): seed 71, round 9, in 2 GiB.
- **Symptom.** Beside 5,005 clients that deleted small ranges, another client's writes timed out for 20 s. Apply was up to 490 entries behind, and was in `DeleteRange` in four of five goroutine profiles.
- **Cause.** A Txn's cost is estimated before the earlier Puts are applied. A range that is nearly empty then was exempt from admission, or counted little, so any number could be queued.
- **Fix.** While a Txn with a range and a low estimate has been unapplied for 1 s, only 64 further ones are admitted at a time. That is the number which fits if each costs the most that an estimate can show.
  Three runs of each version at the same time, without profiles and with the data in a tmpfs, had gaps of 7.7, 3.2 and 10.1 s before, and 5.3, 5.8 and 5.9 s after.
- **Failed attempts.** One limit for all Txns with ranges made small ones wait behind those of 1,000 keys, which `TestTotalCostOfUnappliedTxnsIsLimited` forbids.
  A limit of 64 at all times gave 1.9 to 3.0 s against 3.4 to 8.0. But its tester showed that it allows only 64 for each commit: with peers 30 ms apart, prefix deletions fell from 8,700 to 930 a second, and an idle cluster refused 3,694 of 10,000.
- **Cost.** The first second of a flood is not limited. A canceled Txn keeps its memory until it is applied or times out.
- **Tests.** `TestUnappliedDeletionsOfEmptyRangesAreLimited`, `TestRangeTxnsAreLimitedOnlyDuringABacklog`.
