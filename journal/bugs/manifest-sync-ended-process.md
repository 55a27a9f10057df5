# The process exited when space returned after a failed sync of the manifest

**Found by** the recovery tester.

**Cause.** The [delayed error](no-reads-while-syncs-fail.md) reached Pebble, for which any error of its manifest is fatal. It cannot be closed from there.

**Fix.** The manifest's file keeps the bytes since its last sync. Once there is space, it writes them again and syncs. The write makes the pages dirty again, so that sync proves that they are stored.

**Cost.** The memory of one edit, or briefly of a new manifest.

**Still open.** A failed sync of the directory still ends the process when Pebble switches to a new manifest, after each 4 MiB of edits. The next start loses nothing.
Pebble 2.1.7 calls `Fatalf` for the sync before it creates the marker, and panics for the one after it. Three designs were rejected by reading its source:

- A repeated sync proves nothing, and a directory has no bytes to write again. Pebble would then delete its old manifest for one whose name may not be durable.
- Ignoring the second error is safe once the marker has been synced. But a wrapper cannot tell that sync from a concurrent one for a new table, whose error it must return.
- A manifest that never changes grows without a bound, and so do each start and each checkpoint.

**Tests.** `TestManifestIsWrittenAgainAfterASyncFindsNoSpace`. `TestIndexSurvivesAFullDirectorySyncWhileItChangesManifests` is expected to fail.
