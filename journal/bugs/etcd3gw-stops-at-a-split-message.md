# etcd3gw silently stops at a large watch message

**Found by** the connector and HTTP/2 testers.

**Symptom.** 300 of 500 watches got neither a Put of 1 MB nor any later event. One deletion of 70,000 keys did the same to a single watch.

**Cause.** etcd3gw parses each HTTP chunk by itself. The gateway split a message above 6 MiB, or when it had no memory for it at once.

**Fix.** Such a message is converted into a file, and then sent as one chunk. Waiting for memory would let stalled clients block the others, and fragments would split a revision for a client that did not ask for that.

**Cost.** A write and a read of the message on disk. Without spare disk space it is still split.

**Test.** `TestWatchResponseAboveTheMemoryLimitIsOneChunk`.
