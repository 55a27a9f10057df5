# A high-priority read waited for a low-priority tenant's table

**Found by** the tester of clients and connectors. Release 0.4.0 has it.

**How it showed.** During a storm of high-priority lists, a read with `min_mod_revision` that takes 62 ms waited for the remaining 15 s.

**Cause.** The member builds one change table at a time, and one count table for each range, at the priority of the first reader. All later readers waited for it.

**Fix.** A reader waits only for builds of at least its own priority. If it finds no free slot, it cancels a lower build, whose reader walks the index instead.
The two slots of large read-only compares had the same inversion, so each priority now has its own.

**Cost.** The work of a canceled build is lost, and a lower priority shares fewer tables while a higher one builds its own.

**Tests.** `TestReadWaitsForNoTableOfALowerPriority` in `scan`; `TestLargeCompareWaitsForNoSlotOfAnotherPriority` in `execute`.
