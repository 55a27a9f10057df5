# An idle member refused large nested Txns

- **Found by** the tester of the fixes to revocation and transport.
- **Symptom.** 40 of 80 concurrent Txns of 1.3 MB, each with 16 nested Txns of 64 Puts, were refused within 1.4 s in 2 GiB.
- **Cause.** The memory of nested operations is known only once the request has been read. Waiters had filled the connection's share of `large_messages` by then, and a holder that waits for the same pool can deadlock.
- **Fix.** Such a request waits for its whole size in `nested_messages`, and then releases its first reservation. Holders of that pool need no more memory for their request.
- **Cost.** One more pool, without a floor. A request that exceeds what the pool could borrow at that moment is still refused at once.
- **Test.** `TestLargeNestedTxnWaitsForTheMemoryOfItsOperations`.
