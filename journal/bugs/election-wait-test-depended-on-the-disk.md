# The test of the wait for an election depended on the disk's speed

**Found by** the full test run, twice.

**Symptom.** `TestCallsThatRequireALeaderWaitForAnElection` got `no leader` for a watch that should have waited for the returning member.

**Cause.** The watch waits for three election timeouts, which are 6 s in that test, and the test starts the member within them. In the failed run, that member was still unreachable 6 s after its stop, while the disk was nearly full and busy.
In 40 measured runs, the start took at most 0.9 s, and the watch at most 2.1 s. The slow start is inferred from the log, and the product behaved as documented.

**Fix.** The test repeats an attempt only if the start took more than one election timeout, and the watch got `no leader` after all three. Its limits are unchanged, and it still fails at once if the member does not wait.

**Cost.** None in the product. A repeated attempt adds at least 6 s to the test.
