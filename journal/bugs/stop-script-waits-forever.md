# The manual's stop script waited forever if its signal missed a member

**Found by** the tester of the fix in [stop-script-misses-an-endpoint-of-the-cutover.md](stop-script-misses-an-endpoint-of-the-cutover.md).

**Symptom.** `send_signal` failed, as `ssh` does without its key. `cat <&4` never returned, and neither cluster accepted writes, although etcd had its quorum.

**Cause.** The cutover ended that descriptor only once etcd accepted no call, and `--stop-timeout` began only after the script.

**Fix.** It also ends the descriptor after `--stop-timeout`, and at least 15 s. The script then exits, and the cutover removes the fence by its usual rule. No proof of the stop depends on that descriptor.

**Cost.** Such a failed stop pauses writes for about twice `--stop-timeout`. An etcd whose listeners drain for longer gets SIGKILL before the final check, so the cutover leaves the decision to the operator.

**Test.** `TestDocumentedStopEndsIfItsSignalsReachNoMember`, which times out without the fix.
