# Four idle streams made the watch of `levee backup` bulk work

**Found by** a lead of the archive's tester.

**Cause.** A member exempts four streams with the metadata of a backup from pacing. It counted each when it opened, so any client could take all four without a watch or a permission. The archive then [fell behind under load](archive-lags-under-saturation.md) again.

**Fix.** A stream counts once it has an authorized watch of all keys.

**Limit.** Without Auth, every client may read all keys, and can claim the exemption.

**Cost.** Up to four atomic loads for each check of a backup's watch. A stream keeps its slot until it ends, also after it has canceled that watch or added a second, and a fifth backup gets none for its existing watch.

**Test.** `TestStreamsWithoutAWatchOfAllKeysDoNotDisplaceABackup`.

**Without the fix.** If a stream takes its slot when it opens, the test fails.
