# With Auth, a cut-off follower ends watches for good and expires leases

**Found by** the record tester.

**Symptom.** With one follower cut off, 14 to 25 of 90 clients lost their watches and passed a held barrier, and up to 20 of 200 renewed leases of 10 s expired.

**Cause.** clientv3 calls `Authenticate` before each stream. The member did not redirect that call, and clientv3 treats etcd's `no leader` from it as final.

**Fix.** `Authenticate` is redirected like a write. For clientv3, every error that means that the member cannot serve becomes the one after which it repeats the call.

**Cost.** With a password, a new `hasleader` watch waits through an outage of all members instead of failing with `no leader`.

**Test.** `TestMemberWithoutALeaderRedirectsAuthenticationsAndNewRenewalStreams`.
