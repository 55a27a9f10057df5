# Two renewal responses in one frame ended eetcd's renewals

- **Found by** a tester, as a lead from reading.
- **Symptom.** A member was paused for 12.5 s while the Erlang client eetcd 0.3.6 renewed a lease of 15 s. The client's renewal process then crashed, and the lease expired. On etcd it survived.
- **Cause.** The member wrote the responses of a batch as one DATA frame, which gRPC allows. eetcd requires one message in a frame, as grpc-go's servers send it.
- **Fix.** The responses of a batch with only one lease are written separately. eetcd has a stream for each lease.
- **Rejected.** Separate writes for every batch: clientv3 renews up to 256 leases in one, and each write has its own charge and queue item.
- **Cost.** A client that pipelines renewals of one lease causes more writes.
- **Test.** `TestRenewalsOfOneLeaseHaveSeparateDataFrames`.
