# With long keys, a compaction ended Mirror

- **Found by** the clients tester.
- **Symptom.** With keys of 8 KiB, `Mirror` returned `received message larger than max`.
- **Cause.** A `Txn` of counts was halved after "too many operations", but not after the errors for too many bytes.
- **Fix.** It is halved after each of them. If one count is refused, `Mirror` lists again.
- **Rejected.** A fixed limit in bytes: the client does not know `--max-request-bytes`.
- **Cost.** A few refused requests.
- **Test.** `TestResynchronizationWithLongKeysStaysWithinTheRequestLimit`.
