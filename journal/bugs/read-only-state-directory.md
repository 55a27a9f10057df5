# A founder that could create no file served a second cluster

- **Found by** the tester of the known bugs.
- **Symptom.** The founder's state directory was read-only, or had no free inode, while the cluster grew. After a reboot with an empty or old data directory, it served alone and acknowledged writes.
- **Cause.** The failed write of the cluster record was only logged, and so was that of its [marker](unusable-state-directory.md).
- **Fix.** A sole voter creates the marker before it proposes a second voter, and refuses the change if it cannot. It deletes the marker once the record has that voter, or the change has failed.
- **Cost.** Two directory syncs for each of `member add` and the promotion. A crash between the marker and the promotion's entry leaves the marker, and the member's status then names the file to delete.
- **Test.** `TestSoleVoterAddsNoVoterWhileItCanCreateNoFileInItsStateDirectory`.
