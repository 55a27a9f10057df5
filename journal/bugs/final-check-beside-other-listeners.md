# A check of etcd's users counted as final while another listener accepted changes

**Found by** the tester of the cutover's fixes.

**How it showed.** With three client listeners, or two and a reset of the cutover's connections, etcd acknowledged `user delete` seconds after the last check. The cutover promoted, and the user wrote to the target. With two listeners, the manual's stop command (SIGKILL a second after SIGTERM) instead left neither cluster writable, and the error recommended it again.

**Cause.** A check was final once the cutover's own endpoints accepted no call. etcd drains its listeners in turn, so another one can accept calls for much longer, and the cutover's may not have begun to drain after a second.

**Fix.** A check is final only if the peer listeners also show the loss of etcd's quorum within 3 s. The manual's script sends SIGKILL a second after the advertised listeners have closed. Before the fence, the cutover says that it needs a final check, names a peer URL that it does not reach, and refuses if no check can be final.

**Cost.** An etcd that has had users needs direct peer URLs or `--assume-unchanged-users`. SIGTERM alone is refused if another listener outlasts the cutover's. With two listeners, the script can pause writes for 8 s.

**What remains.** A listener that the cutover does not know accepts changes until SIGKILL: for 125 ms after the last check with the script, and for 3 s at most. etcd reports neither its listeners nor, after they have closed, its auth revision.
A watch through the JSON gateway uses up the drain before gRPC's begins, so no check is final. Counting the closed port instead would lose changes that arrive on existing connections.

**Tests.** `TestChangeOfUsersAfterTheCutoversListenerHasClosedIsNotLost`, `TestDocumentedStopAllowsAFinalCheck`, which reads its script from the manual, and `TestCutoverRefusesBeforeTheFenceIfNoCheckCanBeFinal`. `TestDocumentedStopAllowsAFinalCheckBesideAGatewayWatch` is expected to fail.

**Without the fix.** `TestChangeOfUsersAfterAResetOfTheCutoversConnectionsIsNotLost` has the case of two listeners and a reset after checks in the drain. If such a check counts without etcd's exit, the cutover promotes a deleted user, and that test fails.
