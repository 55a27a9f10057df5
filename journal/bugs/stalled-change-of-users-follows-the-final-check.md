# A stalled change of etcd's users can follow the final check (open)

**Found by** the tester of the cutover's final check.

**How it showed.** The link of `etcdctl user delete` stalled from before SIGTERM until 0.95 s after it. etcd acknowledged the deletion at its advertised listener, the cutover succeeded, and the user wrote to the target.

**Cause.** A draining gRPC server runs the calls that have begun, which the cutover's own checks rely on. One can end between the last check and SIGKILL, up to 125 ms later.

**Why the cutover cannot fix it.** It must either prevent a change after its last answer from etcd, or learn of one. These were checked against etcd's `embed/etcd.go` and its API, and none was built:

| Idea | Why it fails |
|---|---|
| A fence | No alarm rejects a change of users, and the user `root` cannot lose its role while Auth is on |
| An event that precedes the acknowledgement | Users and roles have no watch |
| A check after the other calls have ended | SIGKILL and `grpc.Server.Stop` end all connections at once. etcd does not report the calls that are open |
| A read at the peer listener, which closes last | It serves no auth revision, and ends with SIGKILL too |
| Ending the quorum with `MemberAdd` or `MemberRemove` | The source could not serve again after an aborted cutover |
| More frequent checks | They only narrow the window, and each needs a reserved stream |
| Reading the data directory after the exit | It would work, but the command has no access to etcd's machines |

The manual now names this case, and says to change no user during a cutover.

**Test.** `TestChangeOfUsersThatBeganBeforeTheDrainIsNotLost` is expected to fail.
