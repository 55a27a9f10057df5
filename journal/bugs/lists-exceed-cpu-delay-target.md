# On few cores with local clients, lists exceed the target for the CPU delay

- **Found by** the simulation of [the scheduler](../scheduler.md), with 4 cores and local clients.
- **Symptom.** The p95 delay from 4 to 16 s is 2.4 to 4.6 times the target, and failed its test in about one run of 80. A longer run was meant to average that out.
  Instead, from 16 to 64 s the CPUs are full in at least 5% of the intervals (22 times the target, in 79 of 81 runs), at a utilization of 86 to 88%.
- **Cause.** Without block loads the same run stays at 2.3. So the likely cause is that local clients make a send cost twice its tokens: one token rate is then a different load for each mix of sends and loads.
- **Failed attempts.** Forbidding the fast increase right after a cut gave 3.9 to 22, and accelerating only below the target 19 to 22.
- **Open.** The next idea is to learn the cost of a send from the delay.
- **Test.** `TestLocalClientsOnFewCoresKeepAShortQueue`, which is expected to fail. `TestLocalClientsOnFewCoresLeaveIdleTime` bounds only the utilization in this scenario.
