# A full member replaces its data by a snapshot

## The problem

A member whose disk is exhausted receives neither the delete nor the compaction that frees the others, and a snapshot may not fit beside its old data. It stayed behind until an operator acted.
[Earlier attempts](bugs/full-member-stays-behind.md) ended at two objections. A member without its log must not vote, so one more failure would stop the cluster. And its copy might turn out to be the last one.

## Options

| Option | Result |
|---|---|
| Empty the directory and recover as after a lost disk | No leader if a minority fails meanwhile: `TestSurvivingMajorityNeedsTheDataOfAFullVoter` |
| Keep the term and the vote, and vote with an empty log | I believed this safe, because each quorum contains another holder of every committed entry. It is not: a voter that has missed two promotions and the empty member are a majority of the old configuration |
| **Also keep the end of the log, as a floor for votes** | Chosen. To a candidate, the member looks as it did before |
| Swap the store in the running member | A member whose apply waits for a flush must be stopped anyway, and every read path would need a state without data. A restart within the process has both already |

The second objection needs a condition: a majority of the voters runs, is Verified and stores everything that this member has. The discarded copy is then one that no acknowledgement needs.
With two voters, or with one of three down, a full voter therefore still waits for space.

The floor is written before the rename that drops the data, so a crash leaves either the old state or the new one.

## When a full voter must wait

Let `a` lead, `b` be full, and `c` be down or not exist. `b` has writes that `a` and `b` alone have acknowledged, or whose copy on `c` may be gone: a stopped voter looks the same with an intact, old or empty disk.
After a discard, `a` would have the only copy until its snapshot is installed, and the loss of that one disk would lose acknowledged writes. So any rule that discards here risks durability in a run that it cannot recognize.
With two voters a discard would also free no keys, because every committed deletion is already on `b`. Without a discard, `b` can store no entry, so no deletion commits.
`/readyz` names both remedies. `TestDataReplacement` requires the wait.

## What went wrong on the way

- After all keys were deleted and compacted, the snapshot still had 38 MiB of garbage. The leader now defragments once for each compaction while that keeps a member out.
- The stop never ended. The Writer sat in Pebble's write stall, which cannot be canceled, and the member told its writes to give up only after they had ended. On a nearly full disk the Writer now waits for each flush itself.
- Then Pebble panicked, because the stop failed a write of its manifest. A stopping member now gives the log's part of the reserve to such writes. My first fix missed the write that was already waiting.
- A random schedule stopped five voters for good: two had discarded their data, a third lost its disk, and after a power failure all three counted as damaged. The floor makes a discarded log as good as one that is behind, so it no longer counts.

## Cost

The member serves no client, not even serializable reads, until the snapshot is installed. A disk that holds the data but not the log and garbage of the write rate repeats the transfer.
Another program can take the freed space first; the member then votes and waits without data.
The rule that a large delete must fit on every member is gone, so such a delete can cost a small member a snapshot.
