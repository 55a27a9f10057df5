# One full disk and one reboot stopped three running voters

**Found by** the consensus tester.

**Symptom.** With one disk full, the reboot of another voter stopped all writes. Every voter ran, and `--trust-disk` had no effect.

**Cause.** The rebooted voter needs a barrier that commits without it, and the full one stores no entry. The full one does answer heartbeats, so the leader stayed. A leader, or a Verified
majority, prevents the unanimous election, which is the other way to admit a voter.

**Fix.** A leader whose barrier is blocked by exhausted disks polls the voters itself, and starts the unanimous election. The conditions that make it safe are unchanged: every voter
answers and votes, the candidate has the newest log, and damaged voters are a minority. `--trust-disk` does not apply to this poll.
Letting the full voter store only the barrier is impossible, because it lacks the entries before it.

**Cost.** The full voter is Recovering after that election, and does not vote in ordinary ones until it has space. It needs format 3.

**Test.** `TestFaultBesideAFullDisk`, which also requires that nobody is admitted while a voter is dead.
