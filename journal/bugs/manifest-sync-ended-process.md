# The process exited when space returned after a failed sync of the manifest

**Found by** the recovery tester.

**Cause.** The [delayed error](no-reads-while-syncs-fail.md) reached Pebble, for which any error of its manifest is fatal. It cannot be closed from there.

**Fix.** The manifest's file keeps the bytes since its last sync. Once there is space, it writes them again and syncs. The write makes the pages dirty again, so that sync proves that they are stored.

**Cost.** The memory of one edit, or briefly of a new manifest.

**Limit.** A failed sync of the marker or the directory, when Pebble switches to a new manifest, still ends the process. Neither has bytes to write again. The next start loses nothing.

**Test.** `TestManifestIsWrittenAgainAfterASyncFindsNoSpace`.
