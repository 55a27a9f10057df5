# A member with a full disk stays behind

**Found by** the author of [the limit on deletions](deletions-fill-the-disk.md), by reading.

**Symptom.** A member refused every snapshot, although its disk could hold one in place of its old data. And an exhausted member received neither the delete nor the compaction that freed the others.
Both served no linearizable read until an operator added space.

## Fixed: the snapshot could not use the reserve

The check of the free space left out the reserve file. On a disk of 128 MiB, a member refused a snapshot that needed 56 MiB, with 38 MiB free and 43 MiB in the reserve.
A member with less space, which had already deleted its reserve, would have accepted it.

A snapshot may now take the reserve, up to the size of the old data, whose removal returns that space. The receiver measures the disk before each chunk, so the reserve is deleted in time.
That adds at most 224 MiB. It matters on small volumes, and hardly at the reference size.

**Cost.** The receiver is in the state Low during the end of such a transfer. Each MiB of any snapshot costs a `statfs`.

**Test.** `TestMemberReturnsIfTheSnapshotFitsInTheReserve`. `TestSnapshotThatDoesNotFitIsInstalledOnceThereIsSpace` needed a larger snapshot to keep its case.

## Failed attempt: a snapshot for an exhausted member

The leader sent a snapshot to each exhausted follower, which accepted it if it fit beside its old data. The case was that of `TestMemberThatPutsHaveFilledReturnsAfterTheRecovery`: 33 MB of values, and a member with room for 16 MiB. One run each:

| After the compaction | Snapshot needs | After `Defragment` on the leader | The member has free |
|---|---|---|---|
| A tenth of the keys deleted | 38 MiB | 35 MiB | 28 KiB |
| All keys deleted | 38 MiB | 3.8 MiB | 24 KiB |

A snapshot has the previous values of the compaction revision, and the active log segment. Without both, it would still fit only if all live data is below the 64 MiB that an exhausted member can have free. I undid the change.

## Why the member waits

| Other way to make room | Why not |
|---|---|
| Delete the old data, and then take the snapshot | A member without its log must not vote. If a minority fails before the transfer ends, a majority survives and still elects no leader, whatever space is added. With the old data, the same members elect one and catch up. `TestSurvivingMajorityNeedsTheDataOfAFullVoter` simulates both, with three and five voters. No check before the deletion can exclude a later failure |
| Delete only the store, and keep the log's end and the vote | The member could vote, but damage in the sender's files shows only during the transfer. If the other copies are lost then, the deleted one was the last from which `--force-new-cluster` could recover. Not tried |
| Apply the delete and the compaction first | Their results, and those of the skipped entries, depend on the order |
| Learn the compaction revision outside the log, and drop only history | That loses nothing, but frees no key that was deleted later, and compacting needs working space that this member has used up. Not tried |

So when neither the missing entries nor a snapshot fit, every order of steps that replaces whole files has a moment at which the member has no complete state. An operator can accept that risk, after a backup, by emptying the data directory.
A later design [lets the member do so without that risk](../data-replacement.md).
