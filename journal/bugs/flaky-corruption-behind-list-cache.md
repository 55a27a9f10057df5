# A test never read the block that it had damaged

- **Found by** CI.
- **Symptom.** `TestForceNewClusterTakesEffectOnce` listed its keys for two minutes, with right answers, and the member never set its damaged data aside.
- **Cause.** The test started as soon as a run file existed. If that run was not yet installed, the first list came from the log, and all later ones from the lists' block cache. The member was right, and the test was wrong.
- **Failed to reproduce it.** 83 plain runs, and 39 with every sync delayed by 5 to 160 ms.
- **Reproduced** with a build that pauses for 2 s before it installs a run: 3 of 3 runs failed.
- **Fix.** The test reads two keys, which bypasses that cache. With the same pause, 9 of 9 runs passed. Its assertions and timeouts are unchanged.
