# Keys that were spooled during an outage of the standby got leases of 60 s

- **Found by** an operator tester.
- **Symptom.** The source was lost at the end of a standby's pause of 40 s. After `promote`, a lease of 3,600 s from the start of that pause expired after 60 s.
- **Cause.** Only the copier read TTLs, and it waited for the target.
- **Fix.** The feed notes the leases of its Puts. A goroutine reads the TTL of each that no listing has covered after 1 to 2 s.
- **Cost.** Such a TTL is read twice. The table has at most one lease for each KiB of `--memory-budget`; further ones still get 60 s.
- **Test.** `TestSpooledKeyKeepsItsTTLAfterTheLossOfTheSource`.
- **Without the fix.** If the spooled TTLs are not used, the test fails.
