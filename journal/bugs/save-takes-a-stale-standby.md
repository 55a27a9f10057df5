# With the endpoints of both clusters, a backup silently came from the standby

- **Found by** an operator tester.
- **Symptom.** `levee snapshot save` succeeded without the writes since `levee migrate` had stopped. `levee migrate fence` fenced the standby, and reported success.
- **Cause.** Both took the first endpoint, whatever its phase.
- **Fix.** `save` reads each member's phase. It uses a standby only if no other cluster answers, and then prints the time until which that has its source's writes. `fence` refuses a standby.
- **Cost.** A standby's backup first tries the endpoints that do not answer.
- **Test.** `TestCommandsWithTheEndpointsOfBothClustersDoNotTakeTheStandbyForTheSource`.
