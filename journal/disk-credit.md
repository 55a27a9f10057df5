# One reserve and one disk credit

## Another program took the reserve

An expired lease kept its keys if another program filled the disk right after their Puts. [The report](bugs/deletion-space-allocated-late.md) blamed the 100 ms between two
measurements of the keys. That was the smaller half: the test's tombstones need 6 MB, and the member held a reserve of 42 MiB. It deleted that file as soon as the disk was
nearly full, and the other program took it. The reserve for deletions went the same way in steps, because it shrank to keep some space unallocated.

| Option | Result |
|---|---|
| Allocate for leased keys before their Puts are acknowledged | Necessary for more than 128 MiB of tombstones between two measurements. A program that keeps writing still gets everything |
| Rename reserve files to the new tables and segments | No race at all. Rejected by reading: each writer would have to know its final size, and Pebble's manifest grows in place |
| Release in advance as many bytes as the member writes | A counter on every write, and a failed write needs its own path anyway |
| **Release one file of 4 MiB to a write that has failed with `ENOSPC`, and repeat the write** | Chosen, with the first option. The other program gets only the rest of that file |

So [the earlier claim](bugs/deletion-space-not-allocated.md) that no fix exists beside such a program was wrong. `TestLeaseExpiresOnADiskThatIsFilledRightAfterItsPuts` now fills the disk every 20 ms until the keys are gone.

The three reserves became one. The log's share is its last 32 MiB. The probe for user quotas is gone too: after `EDQUOT` the member counts only what it has allocated, and tries to allocate more.

**Cost.** `df` stays at 100% after another program has filled the disk. Writes that bypass the member's file system wrapper, such as a log file on that volume, get nothing from the reserve.
A file system that reports `ENOSPC` only at `fsync` gets nothing either, and the member then waits until there is space.

## Three estimates became one credit

Puts were limited by an alarm that followed them in the log. Deletions had a ledger of their own, behind a call that each member made five times a second. The consensus core guessed, by three rules
with their own divisors, when a silent, hung or snapshot-receiving voter should stop counting, and a follower throttled its appends to give those rules time. Fast writers and a stalled snapshot still got through.

Now each status carries the member's credit and the applied index that it includes. Each forwarded batch carries its worst case, and the leader charges it before the append.

| Question | Options |
|---|---|
| Where is the charge computed? | The leader would have to decode every command and walk each range. The proposer has done both, so it sends four numbers |
| What happens to a batch that does not fit? | Holding it in the leader's queue would block the alarm and the deletes behind waiting Puts. The leader refuses it with its limits. The proposer fails only the requests that exceed them, and those retry from outside |
| When is a deletion measured? | Charging each the size of all keys would add up within one report interval. An unmeasured deletion needs only that the deletion of all keys fits, and is measured after a refusal |
| When does a voter that stores nothing stop counting? | Once more was charged since its last progress than a nearly full voter has left. Both move by the same bytes, so they meet at half of that voter's space, with no divisor and no exemption |

My first version counted from the charges at the voter's last good report. Those include entries that were still on their way to it, and the simulation left 4 of 24 units instead of half. It now counts from the report before.

**Cost.** 32 bytes for each forwarded batch, and 240 ns on the leader (`BenchmarkChargeBatch`). A silent voter now costs a nearly full one half of its space instead of a quarter, but that bound holds at any write rate.
A healthy snapshot transfer is no longer exempt: it raises the alarm if the Puts meanwhile take half of the space of a voter that the commits need. Until the cluster has format 4, a member's own disk stands for all.

`levee-bench compare --rows put,delete --data-sets 20000x256B --members 3 --duration 2s --scale 0.1` on 4 cores of a busy machine, three alternating runs, worst in parentheses:

| Row | Before, per second | After | Server CPU for each, before and after |
|---|---|---|---|
| put | 21,200 (20,500) | 21,000 (20,000) | 103 and 104 µs |
| delete | 24,700 (23,400) | 21,000 (20,800) | 88 and 86 µs |

The slower deletes at equal CPU time are not explained, and need a repeat on an idle machine.

## A backup on a nearly full disk

A member that replayed deletes and compactions during a backup filled its disk. I first aborted the backup only if the next deletion did not fit. One of 12 runs still failed: with 13 MiB usable, one of Pebble's
own compactions took it all, because the backup's hard links keep every input. Aborting at any write below three quarters of the margin was too late as well, in 5 of 18 runs: no compaction fitted any more.
A backup now ends once about a quarter of the reserve is used, so it can also end during a recovery on that member.
Pausing apply until the backup ends would keep the backup, but stop that member's reads for as long as a client likes.

## Defragment on a full disk

With 1 MiB free it failed with code `Unknown` and a file's path. With none it never returned. My first fix watched Pebble's `FlushEnd` event for the error, and the test still hung:
the flush was waiting inside a required write of the value manifest. `Defragment` now ends at any write of the member that finds no space, with etcd's `database space exceeded`.
