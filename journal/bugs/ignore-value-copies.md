# Puts with `ignore_value` filled every disk

**Found by** the memory, range and storage testers, independently.

**Symptom.** A few dozen Txns of 2 kB, which put large keys with `ignore_value`, passed the quota and the reserve and filled the disks of all members. No alarm was raised, apply
stopped, and a restart replayed the same entries. One client that repeated such a Put on a value of 1.5 MB got a member of 128 MiB OOM-killed.

**Cause.** The command has no value, so admission charged almost nothing. Apply then copied the whole value into an index row. Such a row is a Pebble block of its own,
and a compaction holds one block for each sublevel.

**Fix.** From format 3, the new version refers to the value that is already stored, so the Put costs what its command suggests. An empty inline row keeps the value's record
in the value store after the first version is reclaimed. The event that ends the sharing names that row, and reclamation deletes it.

| Rejected by reading | Why |
|---|---|
| Charge the current value's size at admission | The value can grow between admission and apply, and the large rows would stay in the index |
| Let a merge look at the next newer key row instead of an inline row | It needs a reverse seek for every dead record, also in stores that never share a value |

**Cost.** A format change. A version takes 16 more bytes in memory, and a merge makes one more filtered lookup for each dead record. The quota counts a shared value once.
A cluster that still has a member of 0.2.0 copies values as before, because that member must be able to read a snapshot.

**Test.** `TestPutKeepingValueStoresTheValueOnce`. The model and crash tests of `mvcc` run such Puts before and after the upgrade.
