# The lists of a storm restarted together

- **Found by** a [reduced `production` storm](../list-load-costs.md), which did not end in 90 s.
- **Symptom.** Lists are compacted, start again, and are compacted again. In a simulation, 0 of 48 streams and 1 of 48 paginated lists finished in ten attempts, although each needs a fifth of the retention alone.
- **Cause.** Lists get equal shares, and the slots limit their number only above 128. If all together need longer than the retention, each fails, and its restart keeps the load the same.
- **Fix.** After four such failures, and until none has occurred for 10 minutes, each long list gets a rank from a hash of its revision and range. So all members rank the pages of a list alike.
  Lower ranks load first, and the lists of one rank share one turn to send. Each rank has half the lists of the next, so no estimate of the capacity is needed. Priorities and weights of tenants come first.
- **Rejected, by argument.** Fewer slots do not limit paginated lists, which hold none between pages, and slow clients would take them all. Oldest first serves the lists that are about to fail.
- **Cost.** Ranks share fewer blocks with each other. At first, [ranks also yielded to short lists](ranked-lists-yield-to-short-lists.md).
- **Limits.** Lists still restart. Paginated lists with the same revision and the same end get the same rank.
- **Test.** `TestListsThatTogetherExceedTheRetentionFinish`.

The original command, with `--seed 1` and a retention of 30 s, on cores of its own. One run each:

| Variant | Result | Restarts | Bytes read per byte sent |
|---|---|---|---|
| Before, 4 cores | Valid after 51 s | 55 | 0.36 |
| Before, 3 cores | All listed after 87 s | 163 | 0.34 |
| Before, 4 cores, `--min-range-fraction 1` | 72 of 180 listed at the timeout of 110 s | 434 | 0.21 |
| After, the same | 127 listed at 110 s; valid after 125 s | 293 | 0.35 |

So the original storm only lacked capacity: its short ranges finish, and leave more to the others. Lists of equal size do not.
