# A diverted watch ended with EOF

- **Found by** the fault matrix of the cutover, once in about 230 cases with Auth.
- **Symptom.** A clientv3 watch over both clusters ended with `EOF`.
- **Cause.** gRPC repeats a refused stream once: it sends the headers, and then the request. If the stream has ended in between, it returns `io.EOF` instead of the status, and clientv3 takes that as final. A standby refused a watch at its headers, so a client that paused there for a round trip lost it. This was found by reading and then reproduced with such a pause; the matrix's record does not show the pause.
- **Fix.** A cluster that does not serve answers clientv3's watch only once its first request arrives, or after 1 s.
- **Cost.** A diverted watch has a goroutine for that time. A repetition whose connection breaks in the same pause still gets `EOF`, as with etcd.
- **Test.** `TestDivertedWatchOutlivesARefusalOfItsRepetition`.
