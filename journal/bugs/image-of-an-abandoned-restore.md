# One machine image of an abandoned restore suspended a healthy majority

- **Found by** the tester of the split-brain fixes. It is a regression of the [suspension after a restore](former-majority-after-restore.md).
- **Symptom.** Three members were restored and had a write. The operator went back to the former directories. Later, one machine returned to an image from the time of the restore while another voter restarted.
  The majority was suspended, and stayed so after that member had stopped.
- **Cause.** A rebooted restored member without a quorum spared only callers with a leader. A starting voter has none, and its suspension passes to its leader.
- **Fix.** It also spares a caller with the name and peer URLs of one of its own voters. That voter runs the other cluster's data, so the member waits for it in vain.
  A restored member that is verified or has a leader still suspends such a caller.
- **Not built.** Sparing every caller, or ending the suspension when the member stops. A former majority at other addresses would then serve old data whenever the restored machines reboot.
- **Cost.** If restored voters are started with their former directories by mistake and form a majority, a rebooted restored member without a leader no longer suspends them.
- **Open.** The image still suspends a starting member that was no voter of the restored cluster, and every caller if it votes alone. The handshake equals that of a former majority which must not serve.
  A fix needs the real cluster to store which restore its voter has left. Starting that voter with its current or an empty directory ends the suspension.
- **Tests.** `TestImageOfAnAbandonedRestoreSuspendsNoStartingVoter`. `TestImageOfAnAbandonedRestoreWithOtherMembersSuspendsNoStartingVoter` is expected to fail.

**Superseded.** [Explicit replacement](../explicit-replacement.md) has replaced these rules and their tests.
