# Gateway lists blocked the login that precedes a renewal stream

- **Found by** the client tester. Release 0.4.0, which served one gateway request at a time on an HTTP/2 connection, does not have it.
- **Symptom.** With Auth, beside 600 slow gateway lists in 128 MiB, a follower's crash expired 7 to 11 of 30 renewed leases.
- **Cause.** clientv3 calls `Authenticate` before each stream. That call needed `read_streams`, which the lists filled, and a gateway call cannot be preempted.
- **Fix.** `Authenticate` has its own pool, `login_streams`, and its response does not wait for `list_send`. Two runs then had no refused login.
- **Rejected.** A control pool may take all shared memory, and a flood of wrong passwords waits up to 5 s for bcrypt.
- **Cost.** The pool's floor: 192 KiB of the shared memory in 128 MiB.
- **Limit.** Such lists still cause refusals of other reads, unless their connection may use `small_call_streams`.
- **Test.** `TestListsLeaveMemoryForLogins`.
