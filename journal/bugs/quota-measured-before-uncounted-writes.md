# The last member of an upgrade let a full prefix double

**Found by** the record tester. The same case on a promoted standby was found by reading.

**How it showed.** A prefix filled while the last member was stopped for its upgrade. That member then accepted 20 more Puts.

**Cause.** It had measured the prefix before it caught up. Apply guards against an old measurement by counting growth, but not before format 5, and not for the writes that a standby copies.

**Fix.** A measurement records whether apply counts all later growth. If not, it gives no allowance, and a Put first brings it to the store's revision.
Concurrent writes through several members remain unguarded until the entry that raises the format, because only that entry shows that no member applies without the count.

**Cost.** Before format 5, a Put under a quota waits for a measurement, which concurrent Puts share. A Put that crosses the upgrade is proposed twice.

**Test.** `TestMeasurementBeforeUncountedWritesAdmitsNoPut`.
