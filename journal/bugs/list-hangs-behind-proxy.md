# Behind grpc-proxy, a list retried a compacted page without end

- **Found by** the clients tester.
- **Symptom.** After a compaction between two pages, `List` and `Mirror` kept requesting the same page.
- **Cause.** The proxy forwards etcd's errors with the code `Unknown`, which the client retries.
- **Fix.** The client takes the code of any of etcd's errors from its message.
- **Cost.** None.
- **Test.** `TestListThroughAProxyRestartsAfterACompaction`.
