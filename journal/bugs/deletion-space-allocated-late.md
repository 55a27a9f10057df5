# An expired lease keeps its keys if the disk is filled right after their Puts

- **Found by** a review of the test for [the allocation of the space for deletions](deletion-space-not-allocated.md), which waits for that allocation before it fills the disk.
- **Symptom.** Without that wait, the leader can log `delete fewer keys at a time`, and the keys of the expired lease stay until there is space.
- **Cause.** The member measures the keys every 100 ms, and allocates the space for their tombstones only then. Another program can take the disk and the reserve first.
- **Fix.** [Only the member's own writes release the reserve](../disk-credit.md), and it grows before the Puts are acknowledged.
- **Test.** `TestLeaseExpiresOnADiskThatIsFilledRightAfterItsPuts`.
