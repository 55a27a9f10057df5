# Reads that fill a connection's link limit its renewal rate

- **Found by** the clients tester.
- **Symptom.** One clientv3 connection renewed 5,000 leases of 10 s, while 300 callers read a value of 300 kB over 100 Mbit/s. About 3,000 leases expired, and none with the reads on a second connection. etcd 3.7.4 lost all.
- **Cause.** grpc-go's writer sends one frame of each stream in turn, so a round took 0.4 s. The renewal stream renews 256 leases, and then waits until their responses have left.
- **Fix.** The [own HTTP/2 server](../http2-server.md#leases) sends renewal responses before large ones. The scenario then lost no lease in three runs.
- **Second cause.** Repeated renewals of one lease were queued 512 bytes at a time, so the reads overtook them: 3,000 responses waited for all 9.17 MB of reads in 10 of 10 runs.
  A batch is now one piece, and they waited for 0.67 to 1.46 MB in 8 runs. Clients other than grpc-go still get [one response in each frame](joined-renewal-responses.md).
- **Rejected.** Renewing without waiting for the output: clientv3 stops renewing after one TTL without a response. One response for repeated requests of a lease: a client that counts its responses would hang.
- **Test.** `TestRenewalResponsesOvertakeTheReadsOfTheirConnection`.
