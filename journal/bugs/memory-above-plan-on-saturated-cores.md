# Memory exceeds its plan on saturated cores

- **Found by** the [runs of one hour](../../docs/internals/overload.md#random-overload) at b6697a1, with about one core for each member and its clients.
- **Symptom.** 85.3% of the budget in round 1000133 of seed 5674745873452192445 and in round 1000059 of 18262243651182422655. Live memory exceeded the ledger by more than its limit in
  rounds 20 and 1000033 of that seed, 17 and 21 of 41085502, and 1000037 of 41085503. No member exited or exceeded its budget.
- **Cause of the excess over the ledger.** In the one round that repeated it, [an error of measurement](unaccounted-memory-across-scrape-gap.md).
- **Replays.** With up to four members and their clients on two cores, round 1000133 reached 58% alone, and 73% and 74% after round 133. Round 1000059 reached 77% alone, and twice 78% after round 59.
  In 512 MiB, marking took up to 2.7 s, and the heap grew by up to 42 MiB during one collection. That is a possible cause of the peaks.
- **Open.** The cause of the 85.3% is not diagnosed, and no test shows it: a replay takes up to 100 s of saturated cores, and none of the six exceeded 85%. The runs below met both conditions, so either the later commits or the smaller share of CPU matter.

## The runs at d5fe126

**Long runs meet the conditions on memory and answers, but not that on other clients.** These runs of one hour at commit d5fe126 had no exit, no wrong answer and no hang.
Each had one member. All seven ran at once, with their clients, on 10 saturated cores. A gap is the time between two successful writes, or two successful reads, of the established client. The gaps omit 7 minutes in which a full disk had raised `NOSPACE`.

| Budget | `--seed` | Rounds | Peak memory | Gaps above 10 s (longest) | Rounds with failed health checks |
|---|---|---|---|---|---|
| 128 MiB | 31085501 | 81 | 81.5% | 7 (51 s) | 0 |
| 128 MiB | 2870389713620498087 | 92 | 81.2% | 7 (28 s) | 0 |
| 128 MiB | 17623101175924431679 | 91 | 80.1% | 9 (24 s) | 3 |
| 128 MiB | 5674745873452192445, `--first-round 58` | 96 | 82.9% | 11 (25 s) | 1, by refusals |
| 512 MiB | 31085502 | 77 | 80.2% | 10 (60 s) | 0 |
| 512 MiB | 18262243651182422655 | 74 | 82.6% | 12 (87 s) | 1 |
| 2 GiB | 31085503 | 56 | 75.3% | 19 (125 s) | 2 |

The [journal](../random-overload.md#seven-runs-of-one-hour) has shorter runs of later commits.

