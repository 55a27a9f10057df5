# Canceled writes stayed in memory

**Found by** the memory tester.

**Symptom:** three clients put compressible values of 1.5 MB with a timeout of 100 ms while apply was delayed. Up to 166 MiB were live and not on the ledger, in a budget of 128 MiB.

**Cause:** a command's buffer has the capacity of the uncompressed value. The call's reservation ends with the call, but a proposal that was already sent kept the buffer until it was applied.
The limit on sent proposals counts only their compressed length.

**Fix:** an abandoned proposal drops its data. Its batch has its own copy, and it is never proposed again. This costs nothing.

**Test:** `TestAbandonedProposalKeepsNoData`.
