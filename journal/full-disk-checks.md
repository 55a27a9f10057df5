# Checks of the recovery from a full disk

## At the reference size

Three members with budgets of 2 GiB, on ext4 volumes of 6,950 MiB, received objects of 3,000 random bytes until `NOSPACE`. One run.

| Alarm at | Why | Deleting a tenth, compacting and disarming |
|---|---|---|
| 1,056,500 objects | Nothing had compacted, so one overwritten key kept the whole log | 8 s. It needed a second disarm, because `--physical` waits for one member |
| 2,021,050 objects | The values filled the disks | 14 s |

All 2,697 linearizable reads during the run succeeded, and the members' hashes agreed.

## Data that release 0.2.0 left stuck

| Cause in 0.2.0 | Members | This release serves all data |
|---|---|---|
| A delete, a revoke, an expiry, or Puts with `ignore_value` filled the disk | 1 | Once space is added |
| The copier used the reserve | 3 | Once space is added |
| The index kept the disk full, or `Defragment` failed | 1 | At once |
| Writes beside a silent voter | 3 | Once that voter runs |
| A reboot beside a disk with 1 MiB free | 3 | Once space is added |
| A backup was requested on disks without a free byte | 3 | Once space is added |

## Suspicions that led to no change

| Suspicion | Finding |
|---|---|
| `ENOSPC` from the `fsync` of Pebble's manifest ends the process | That is the safe reaction: a repeated `fsync` can succeed without the data. The next start waits for space |
| A start that waits for space does not answer `/livez` | It has opened no data and only repeats the start each second, so a restart by a probe loses nothing |
| A follower that catches up on a smaller disk fills it | It does, as any exhausted member. See [the attempts to free it](bugs/full-member-stays-behind.md) |
| A program that takes all released space keeps a large lease from expiring | The expiry is a write, and no majority has space for it. Applying it anyway would block apply behind a flush, and so all linearizable reads. The keys stay readable, and go once there is space: `TestExpiryWaitsOnAFullDiskWithoutTheReserve` |
| Removing one of three voters beside a nearly full one raises `NOSPACE` | Each commit of the two then uses that voter's reserve, and without the alarm not even a delete would commit later. Refusing the removal would forbid the replacement of a failing machine. Deletes continue, and space and a disarm end the alarm: `TestRemovalBesideANearlyFullVoterRaisesARecoverableAlarm` |
| The tombstones of a tenth exceed the reserve on a larger disk | Not any more: 1,342,100 keys of 1 kB filled 5 GiB, and the documented steps ended the alarm |
