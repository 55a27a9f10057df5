# An empty store was served in place of the data

**Found by** the tester of suspected faults, from a known limit.

**How it showed.** A sole voter with a mistyped `--data-dir`, and three voters that rebooted without their volumes, served no keys and acknowledged writes.

**Cause.** The recorded location was lost with a reboot, and objected only to the same path on another device.

**Fix.** The location is part of the [durable cluster record](founder-after-reboot.md). A member also founds no cluster while the recorded path still has the identity of the recorded cluster. It does not confirm the other founders' configuration either.

Comparing mount points instead of devices was rejected: in a container, the mount point is the same with and without the host's volume.

**Cost.** A second data directory for the same name and peer URLs needs the first one or the record deleted. So does an emptied directory whose device number a reboot has changed.

**Tests.** `TestMistypedDataDirectoryFoundsNoClusterUntilTheDataIsDeleted` in `server/member`; `TestSoleVoterWithoutItsVolumeFoundsNoCluster` in `consensus`, which now reboots.
