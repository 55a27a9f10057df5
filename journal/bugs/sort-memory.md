# Sorts by value killed a member

- **Found by** the tester of ranges.
- **Symptom.** 400 concurrent sorts of values of 1.5 MB killed a member of 1 GiB.
- **Cause.** A sort reserved half of what its pool had available, or half of the pool's floor. The latter is 512 KiB, but a pass holds at least one item and two bounds, each with its value.
- **Fix.** A sort reserves at least three of its largest items. A wait for shared memory need not end, so it is refused after 30 s.
- **Rejected.** Raising the pool's floor to 4.5 MB would take a quarter of the shared memory of 128 MiB from connections.
- **Test.** `TestSortIsChargedForTheValuesThatItHolds`.
