# A founder without a usable state directory served a second cluster

**Found by** the tester of the split-brain fixes, as a remainder of [the rebooted founder](founder-after-reboot.md).

**How it showed.** The default `--state-directory` was not writable, as under the systemd unit of release 0.2.0. The founder of a grown cluster rebooted with an empty or old directory, served it, and acknowledged writes that were lost.
The same followed from a default in memory or in a container, and from a state directory that had been full since the cluster grew.

**Cause.** The member logged an error, and then took the missing record for proof that there were no other voters.

**Fix.** A member without a reliable record does nothing that needs that proof. It founds no cluster, and as an unverified sole voter it does not elect itself. It waits instead of exiting, so it rejoins when a peer calls. Everything else works, so an upgrade in place does.

That alone would stop an upgraded cluster of one at its next reboot, perhaps months later. So such a sole voter refuses to add a voter, and notes in its identity that it does.
No copy of a directory with that note is from before a growth, unless the flag was set and later taken away again. It therefore still elects itself after a reboot.

- A default counts as unusable if it is on tmpfs or ramfs, or on the root file system of process 1, while the data is not. Testing for overlayfs was rejected: it would refuse the documented commands in a development container with a mounted checkout.
  An explicit flag is trusted.
- A failed write leaves an empty marker file, which needs no free block. Refusing the growth instead would not cover a disk that fills between the check and the write.
- Falling back to another directory was rejected. That unit leaves only the data's volume writable.
- Refusing every unanimous election was rejected. An upgraded cluster of five would not return from a power loss, and with several voters the record matters only if all of them have old copies.

Two later suspicions are no further bugs:

- A join that was pending when the record became unreliable stays without a vote. That is the refused growth, which the voter logs at its start. The join completes once the record is repaired (`TestPendingJoinCompletesOnceTheSoleVoterHasAReliableRecord`).
- Under `docker run --init` or a shell, the member is not process 1, and trusts the container's file system. It sees the same as in a development or system container, whose files last and in which it must serve.
  Replacing that container loses the state directory, which the [fault model](../fault-model.md) covers as a reinstalled machine.

**Cost.** A first start, and the restore of a single member, need the flag under 0.2.0's unit and in a container with a data volume. So does the second voter. A sole voter whose upgrade coincides with a reboot waits for the flag. The identity has one more field, which older releases ignore.

**Tests.** In `consensus`: `TestRebootedFounderWithoutAStateDirectoryWaitsForItsGrownCluster`, `TestSoleVoterWithoutAStateDirectorySurvivesRebootsAndAddsNoVoter`, `TestRebootedFounderWaitsAfterAFailedRecordWrite` and
`TestMemberWithAMemoryBackedDefaultStateDirectoryFoundsOnlyAMemoryBackedCluster`. As an expected failure, the first one also founded its cluster without a state directory. That start has the same input as the one that must wait, so it now loses the directory after the growth.
