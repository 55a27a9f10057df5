# A benchmark's member waited for the voters of an earlier run

- **Found by** the tester of the known bugs.
- **Symptom.** `make storm` timed out at its start if a member drew the name and port of an earlier run's member.
- **Cause.** Local clusters had their own state directories, but shared the default witness directory, which has a copy of the cluster record.
- **Fix.** Each member of a local cluster has its own witness directory beside its data.
- **Cost.** That witness is on disk instead of in memory. It is never synced.
- **Test.** `TestLeveeMemberHasItsOwnWitnessDirectory`.
