# At the upgrade, a member without its volume served an empty store

**Found by** the tester of the split-brain fixes. No release had it.

**How it showed.** A sole voter of release 0.2.0 was upgraded while its volume was not mounted. It served no keys and acknowledged writes, where release 0.2.0 exits.

**Cause.** The cluster record replaced the location file beside the witness, and did not exist yet.

**Fix.** An empty member with a witness and no record reads that file. Deleting the witness overrides it, as before.

**Cost.** None.

**Tests.** `TestLocationFileOfFormat2ShowsAnUnmountedVolume` in `consensus`.
