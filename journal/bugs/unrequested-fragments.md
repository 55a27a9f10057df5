# A watch gets fragments that it did not request

- **Found by** a reviewer of the guarantees, which promise fragments only on request.
- **Symptom.** A program with several watches on one grpc-go stream got a revision above 2 GiB in several responses, and could act on a part of it.
- **Cause.** The member took every such stream for clientv3, which reassembles fragments. No header proves that: a raw stream on clientv3's connection has its metadata too.
- **Fix.** That watch is canceled as compacted, with the cause in `cancel_reason`. The stream's other watches continue.
- **Rejected.** An eviction, which ends the other watches, and which grpc-proxy drops.
- **Cost.** clientv3 needs `WithFragment` to receive such a revision. A client of grpc-proxy must list again.
- **Test.** `TestOversizedRevisionDoesNotSilenceAProxy`.
