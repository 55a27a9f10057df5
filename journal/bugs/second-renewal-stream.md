# A renewal stream that opened beside another had no protection from writes

- **Found by** the clients tester.
- **Symptom.** clientv3's `KeepAlive` stream opened during a `KeepAliveOnce`. When 30,000 callers later put 1.5 kB over 30 Mbit/s, 2 or 3 of 3 leases expired, and over 50,000 Puts were refused.
- **Cause.** The [short pause and the stream limit](renewals-behind-writes.md) applied only while the connection's prepaid renewal stream was open, and only the first of overlapping streams is prepaid.
- **Fix.** The connection counts all of its renewal streams. The same load then lost no lease, and no Put was refused.
- **Test.** `TestRenewalStreamCountsAfterThePrepaidOneHasEnded`.
