# Small range deletions queued for apply without a limit

- **Found by** [random overload](random-overload.md): seed 71, round 9, in 2 GiB.
- **Symptom.** Beside 5,005 clients that deleted small ranges, another client's writes timed out for 20 s. Apply was up to 490 entries behind, and was in `DeleteRange` in four of five goroutine profiles.
- **Cause.** A Txn's cost is estimated before the earlier Puts are applied. A range that is nearly empty then was exempt from admission, or counted little, so any number could be queued.
- **Fix.** At most 64 Txns with a range and a low estimate are unapplied from each member. That is the number which fits if each costs the most that an estimate can show.
  Three runs of each version at the same time, without profiles and with the data in a tmpfs, had gaps of 8.0, 3.4 and 3.6 s before, and 1.9, 3.0 and 2.0 s after.
- **Failed attempt.** One limit for all Txns with ranges made small ones wait behind those of 1,000 keys, which `TestTotalCostOfUnappliedTxnsIsLimited` forbids.
- **Cost.** A member proposes at most 64 such Txns for each commit, and refuses those that have waited 5 s. A canceled one keeps its memory until it is applied or times out.
- **Test.** `TestUnappliedDeletionsOfEmptyRangesAreLimited`.
