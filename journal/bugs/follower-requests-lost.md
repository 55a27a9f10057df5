# A leader stayed although one follower's writes never reached it

- **Found by** the author of the rule for [lost entries](leader-without-replication.md), as its remainder; the simulation confirmed it.
- **Symptom.** With large packets to the leader lost, a follower's large writes timed out for as long as the fault lasted, while other writes committed.
- **Cause.** That rule needs a commit index that stands still.
- **Fix.** When a batch times out after its connection has failed, the follower sends it to the other voters as a probe. If those connections survive, it reports the loss. The leader then transfers leadership to a third voter, if the others are a majority that can commit without it.
- **Failed attempt.** Without the probe, a follower whose own link was at fault deposed a healthy leader, which `TestLiveness` showed. A fixed interval between reports was rejected on paper: each new leader restarts the TTLs, so long leases would never expire.
- **Cost.** A field in the follower's status, from format version 3. The transfer follows the first lost write by two request timeouts. The clients of a learner, or of a follower whose own link is at fault, still get timeouts.
- **Test.** `TestLostRequestsOfOneFollower`.

A related lead was no bug: a learner's endless snapshot does not keep the log without bound. It is exempt only from `--log-retention-limit`, not from the limits by snapshot size and free space (`TestEndlessSnapshotKeepsOnlyALimitedLog`).
