# At the request rate, a Mutex.Lock that timed out left its key

- **Found by** the client tester. Release 0.4.0 has it.
- **Symptom.** A tenant above `--max-request-rate` had a waiting `Lock` time out. Its session kept renewing the key, so no tenant got the lock.
- **Cause.** clientv3's `Mutex` and `Election` clean up with one deletion, and ignore its error. The rate refused it.
- **Fix.** A request that the rate would refuse is admitted if it only deletes one existing key with a lease, without a comparison or with `Resign`'s true one. It can therefore not be repeated as a way around the rate.
- **Cost.** One point read for each deletion of one key above the rate. An admitted one still counts in the tenant's refusals. A member that has not applied the key yet refuses its deletion.
- **Test.** `TestRequestRateAdmitsTheDeletionOfALockKey`.
