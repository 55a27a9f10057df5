# A waiting command did not finish an interrupted reload

**Found by** the tester of the cutover's fixes, by reading.

**How it showed.** If a command was killed in a reload and the source was lost, a `levee migrate` that had been waiting for it left the standby unpromotable until its own restart.

**Cause.** It looked for the kept snapshot only at its start.

**Fix.** It looks again before each takeover.

**Cost.** None.

**Tests.** `TestWaitingFollowerFinishesTheReloadOfAnotherCommand` in `follow`.
