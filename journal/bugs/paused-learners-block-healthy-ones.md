# Paused learners stopped the healthy ones for 10 s

**Found by** the tester of the core. Release 0.4.0 has it.

**How it showed.** With one voter and 18 of 20 learners paused, the other two answered no linearizable read for 10 s.

**Cause.** All learners share 16 windows, and an unacknowledged append counts for 10 election timeouts.

**Fix.** The learners that answer heartbeats may have 4 windows, whatever the silent ones hold. So they wait for at most one election timeout.
Admitting every learner without an outstanding append was rejected: 32 slow ones could each hold a different largest entry.

**Cost.** While learners are silent, appends can take 1% of the budget more.

**Test.** `TestSilentLearnersDoNotBlockAResponsiveOne` in `protocol`.
