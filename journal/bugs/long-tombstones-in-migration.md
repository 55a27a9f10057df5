# Tombstones of long keys stopped a migration's target for good

**Found by** the tester of formats and contracts. Release 0.4.0 has it.

**How it showed.** The source had only the tombstones of 200 keys of 1 MB. The target, with 256 MiB, was killed for its memory, and did not start again.

**Cause.** Only the keys of Puts were checked. But a copied deletion also writes an index row for a key that the target never had.

**Fix.** A deleted or staged key that is not live must pass the checks of a Put's key. A live key can always be deleted.

**Cost.** `levee migrate` refuses such a source, as a restore does, until it is compacted at a later revision. The message says so.

**Tests.** `TestLongDeletedKeyMustBeLive` and `TestNoProposedCommandStopsApply` in `apply`.
