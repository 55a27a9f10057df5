# Reads that fill a connection's link limit its renewal rate

- **Found by** the clients tester.
- **Symptom.** One clientv3 connection renewed 5,000 leases of 10 s, while 300 callers read a value of 300 kB over 100 Mbit/s. About 3,000 leases expired, and none with the reads on a second connection. etcd 3.7.4 lost all.
- **Cause.** grpc-go's writer sends one frame of each stream in turn, so a round took 0.4 s. The renewal stream renews 256 leases, and then waits until their responses have left.
- **Open.** No fix was built. A full frame holds only about 1.5 times as many responses, and grpc-go has no stream priorities.
- **Rejected.** Renewing without waiting for the output: clientv3 stops renewing after one TTL without a response. One response for repeated requests of a lease: a client that counts its responses would hang.
- **Test.** `TestRenewalResponsesOvertakeTheReadsOfTheirConnection`, which is expected to fail.
