# An index of release 0.2.0 did not open after the deletion of its keys

**Found by** the reviewer of the storage changes, and the tester of the last fixes.

**Symptom.** Release 0.2.0 stored 200 leased keys of 130 kB in 128 MiB. After the upgrade, the lease was revoked. Every later start asked for 175 MiB, and the compaction that would shrink the index needs a running member.
With the default key limit, revoking 50,000 keys of 8,000 bytes took 113 MiB and raised `NOSPACE`.

**Cause.** A deletion doubles or triples the [table metadata](index-table-metadata.md). The limits leave room for that only if the index starts near 6% of the budget, but one of up to 27% could open.

**Fix.** The metadata is inverse to the table size. An index that opens with over 9% gets tables of four times the size, and index blocks of eight keys, so that the top level of a table's index stays small.
The existing merge of small tables then rewrites it. Flushes still write small tables, so above 12% a group is merged before each batch.
The decision and the limit for Puts use the metadata that regular tables would have. So the next start decides alike, and the member accepts no keys that its peers could not hold.
Since such an index now shrinks by itself, one of up to 36% may open.

| Single runs in 128 MiB, keys of 130 kB | Charge before and after the revoke | Peak | Restart |
|---|---|---|---|
| Before: 290 random keys | 31 and 67 MB | 113 MiB | Fails |
| Before: 200 keys with a common prefix | 36 and 56 MB | 113 MiB | Fails |
| After: 330 random keys | 37 and 15 MB | 92 MiB | Serves |
| After: 195 keys with a common prefix, SIGKILL | 7 and 11 MB | 96 MiB | Serves |
| After: 50,000 random keys of 8,000 bytes | 20 and 13 MB | 78 MiB | Serves |

**Failed attempts.** Four times the target size merged nothing when one key exceeded that target. The size now also depends on the longest key.
The first version merged only before the Writer's batches. Its reviewer killed a member during the revoke of eight keys of 1 MB, and the recovery, which undoes those rows, tripled the metadata.
With merges there too, such keys still caused an OOM kill in two of three runs. So an oversized index with a key above 1/256 of the budget now states the budget that it needs, although release 0.2.0 opened it. Keys of 500 kB pass in 128 MiB.

Rejected: refusing the deletion, because a lease expires without a client; only a higher limit at the start, because 67 MB need the whole budget to open.

**Cost.** Such an index is opened twice, and writes are slow until it is rewritten. A table is at most 1/128 of the disk, so a disk below about 1.2 GiB gains less. No format changed.

**Tests.** `TestOversizedIndexOpensAfterTheDeletionOfItsKeys`, `TestRecoveryOfAnOversizedIndexMergesItsTables` and `TestOversizedIndexStatesTheBudgetThatItsKeysNeed`.
