# A command reported a blocked cutover after the target had begun to serve

**Found by** the test of faults at each step of a migration.

**How it showed.** `levee migrate` was restarted while a cutover stopped etcd. The cutover succeeded, and 15 s later the command failed with "neither cluster accepts writes".

**Cause.** A command read the target's phase once, and then waited for a source that never answered again.

**Fix.** It keeps reading the phase during that wait. A promotion ends the wait, and an error has the advice for the last phase.

**Cost.** Five reads a second until the source answers.

**Tests.** `TestCommandThatWaitsForAStoppedSourceReportsAPromotion` in `follow`, and the cases `follower-kill` of `TestMigrationSurvivesAFaultAtEachStep`.
