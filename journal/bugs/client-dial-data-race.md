# Changing the endpoints raced with List and Mirror

- **Found by** both clients testers.
- **Symptom.** The race detector reported `SetEndpoints` or `AutoSyncInterval` beside a `List`.
- **Cause.** clientv3's `Dial` reads its endpoints without their lock.
- **Fix.** Connections come from a private clientv3 client whose endpoints never change.
- **Rejected.** A mutex around `SetEndpoints` and `Dial`: the automatic sync of clientv3 does not take it.
- **Cost.** One idle gRPC channel for each `Client`. With a user name, which only etcd supports, it connects to authenticate.
- **Test.** `TestDialDoesNotRaceWithAutomaticSync`.
