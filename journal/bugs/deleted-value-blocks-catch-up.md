# A member with a lowered budget never caught up past a deleted value

**Found by** the tester of the operator's tools.

**Symptom.** A value of 12 MB was deleted, compacted and defragmented. A member of 128 MiB with an empty directory then stayed at `cannot receive the log`, although the store had one small key.

**Cause.** The entry was still in the log. The member [refuses it](budget-below-existing-data.md) by closing the connection, and the leader sent it again for ever.

**Fix.** After it has sent an applied entry of over 8 MiB three times without an acknowledgement, the leader sends a snapshot.
Comparing the entry with the member's published budget was rejected: a new or empty member publishes its budget only after it has caught up.

**Regressions.** The reviewers of this fix left the value live. The snapshot then had it only in its log, and the receiver's copier refused it, and so stopped the member at every start.
The copier now moves such a value in pieces, as [merges](merge-of-oversized-value.md) do.
The leader also never sent the entry again, so a member without space for a snapshot stayed behind even after its budget was raised. Each snapshot's end now resets the count.

**Cost.** A link that breaks three times during one such entry also causes a snapshot. No protocol changed.

**Tests.** `TestSmallMemberCatchesUpPastADeletedLargeValue`, `TestLargeEntryIsSentAgainAfterItsSnapshotFails`, `TestCopierCopiesValuesAboveTheDataLimit` and `TestCopierVerifiesValuesAboveTheDataLimit`.
