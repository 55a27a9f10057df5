# With a long `--interval`, a restore to a time had old users, tenants and leases

- **Found by** an operator tester.
- **Symptom.** With `--interval 30s`, a restore had a Put from 1 s before `--time`, and a user that was deleted 25 s before it.
- **Cause.** The settings were read twice in each interval, and a restore dropped all those of the segment that contains the time.
- **Fix.** They are read at least once a second, and each has the time of its recording. A restore applies those up to its time. The first listing after a restart, and the end of an outage, end a long segment early.
- **Cost.** More reads with a long interval, and 7 bytes for each such change. Segments of release 0.4.0 keep the error.
- **Test.** `TestTimeInsideALongSegmentHasTheUsersAndLeasesOfThatTime`.
- **Without the fix.** Both cases of the test fail if the times of settings are ignored, and also if the reads follow `--interval`.
