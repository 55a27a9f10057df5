# A member deleted the only copy of acknowledged writes

**Found by** a review of the fix for [false corruption](interrupted-write-taken-for-corruption.md). Every release has it.

**How it showed.** An operator renamed `corrupt-1` back to `generation-1`, and the next start deleted it without a log line. A second quarantine deleted it too. `levee status` advised only `--force-new-cluster`.

**Cause.** A start took every lower generation for the remains of a snapshot installation, and a quarantine took the earlier one for obsolete.

**Fix.** A lower generation is removed only if the active one has the marker `replacement`; otherwise it is set aside. A quarantine stays until the member has been Verified again.
`levee status` names it, and gives the steps that recover it. They are not automated, because real corruption can pass the checks at a start.

**Cost.** Two marker files. A disk that fails repeatedly before its member recovers keeps each generation.

**Tests.** `TestOpenKeepsALowerGenerationThatNoneHasReplaced` and `TestQuarantineKeepsEarlierOnesUntilTheyAreRecovered` in `datadir`; `TestStatusGivesTheStepsThatRecoverAQuarantinedMajority` in `test/regression`.
