# An idle member refused large Txns

- **Found by** the transport tester.
- **Symptom.** Of 80 concurrent Txns of 1.3 MB from one client, 11 to 26 were refused within 0.4 s in 2 GiB. The benchmarks' loader printed `too many requests` for the same reason.
- **Cause.** A large request waited for three times its size, and then had to get the memory of its operations without waiting. Waiters had just filled the connection's share.
- **Fix.** The reservation that waits includes the memory of `--max-txn-ops` operations in each list, and shrinks after decoding. A [nested Txn](nested-txn-refused.md) can need more. The log line of a refusal now has its cause instead of etcd's fixed message.
- **Other attempts.** Waiting again while holding only the encoded request was dropped on paper: such waiters can fill the pool together.
- **Cost.** A Txn above 42 KiB holds 160 KiB more while it arrives.
- **Test.** `TestLargeTxnWaitsForTheMemoryOfItsOperations`.
