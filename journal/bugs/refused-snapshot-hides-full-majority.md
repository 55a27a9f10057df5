# A voter that refused its snapshot counted as having space

- **Found by** reading, during the work on [a member that stays behind](full-member-stays-behind.md).
- **Symptom.** One of three voters had no room for its snapshot, and another was nearly full. No alarm was raised. Puts used up the second voter's reserve, and then timed out, because nothing could commit.
- **Cause.** The first voter stores nothing, so its disk keeps the state Available. The leader counted it toward the majority with space.
- **Fix.** After a failed snapshot, a voter that still needs one stops counting once another voter has used a quarter of its remaining reserve, as [a silent voter](silent-voter-uses-up-a-reserve.md) does.
- **Rejected.** The same rule for any voter that stores nothing for an election timeout. One slow fsync, or an ordinary transfer, beside a nearly full disk would then raise an alarm that only an operator clears.
- **Cost.** That alarm can follow a transfer that failed for another reason, while no majority of the other voters has space.
- **Test.** `TestWritesBesideAVoterThatRefusesItsSnapshotLeaveSpaceForDeletes`.
