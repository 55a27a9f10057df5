# Watch streams are reset just as their clients resume

**Found by** a rerun of the known-bugs tester's 8,000 paused clients, on a machine with a load of about 100.

**Symptom.** 342 of 8,000 watches got `REFUSED_STREAM` instead of their events or their last delivered revision. The log named `write_buffers`, at the moment when the clients resumed.

**Cause.** Thousands of connections became busy at once, and each reserved buffers again. The pool was then contended, while the last sweep still counted their streams as stalled. The sweeper charged a connection's buffers to any stalled stream, although events that wait for a window hold none, so the reset freed nothing.

**Fix.** `canHoldMemory` excludes that pool for streams of events. A connection whose write is blocked is still closed.

**Cost.** None is known.

**Test.** `TestStalledEventStreamIsNotResetForTheBuffersOfItsConnection`.
