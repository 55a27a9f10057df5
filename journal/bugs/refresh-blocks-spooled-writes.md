# A refresh that lost its source kept the spooled writes from the standby

- **Found by** an operator tester.
- **Symptom.** An outage of the standby began on an idle source, which was lost at its end. Puts from 10 s before the loss stayed in `--work-dir`.
- **Cause.** The source was probed only before a refresh. That then waited for the target, and afterwards retried the source without an end.
- **Fix.** Every unary call of a periodic refresh to the source has the probe's timeout. Calls to the target have none, because a canceled batch would be lost.
- **Cost.** None.
- **Test.** `TestRefreshThatLosesTheSourceDoesNotBlockTheSpool`.
- **Without the fix.** With a timeout only for the probe, the test passed on a loaded machine, because it stopped the target before the first refresh. It now waits for the listings of earlier refreshes, and then fails.
