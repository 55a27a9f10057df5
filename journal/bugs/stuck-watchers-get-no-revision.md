# Stuck watchers got a connection reset instead of their revision

- **Found by** the watches tester.
- **Symptom.** Of 400 TLS watchers that stopped in two groups on a member of 2 GiB, up to 45 were disconnected before the stall timeout, with less than half of the
  memory in use.
- **Cause.** A connection took an equal share of the socket memory when it began a batch, and kept it while it was stalled: 448 kB each in the first group. The
  shares of later groups came on top. And the limit of 5% counted the write buffers on the heap, which the ledger had room for.
- **Fix.** The sum of all batch sizes above the minimum is limited to a quarter of the socket memory. Above 5%, the sweeper charges the write buffers to the ledger,
  and closes connections only for what remains. 1,000 TLS watchers with windows of 4 MiB, in five groups, then held 150 MB, and each got its exact revision.
- **Rejected.** Borrowing alone: the data in the kernel, which is outside the ledger, could reach 9% of the budget. Limiting the sum alone: it would leave 6 MB for
  the batches of all lists.
- **Cost.** While about 200 stalled connections hold that quarter, the others write in batches of 8 KiB, with more system calls.
- **Test.** `TestStalledClientsAboveTheSocketLimitGetTheirStatus` and `TestBatchesOfSuccessiveConnectionsShareOneLimit`.
