# Mirrors with checkpoints starved under a tenant's request rate

**Found by** the tester of clients and connectors.

**How it showed.** At 5 requests a second, about 120 of 300 were ready after 90 s. At 1, a single one never started.

**Cause.** One attempt made two requests. The first took the only token, and the retry repeated both.

**Fix.** A retry keeps the first answer, at no cost. The watch checks the history again.

**Test.** `TestCheckpointLoadsIfEverySecondRequestIsRefused`.
