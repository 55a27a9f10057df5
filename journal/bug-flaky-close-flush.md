# A test of large keys depended on the machine's speed

- **Found by** a full test run on a contended virtual machine.
- **Symptom.** `TestOpenStatesTheBudgetThatTheIndexNeeds` failed in its setup with `context deadline exceeded`.
- **Cause.** It left three keys of 1 MiB to the flush in `Close`, which has 30 s. With the race detector and 13 to 33% steal, that flush took longer.
- **Fix.** The test flushes without a timeout before it closes the store.
- **Cost.** None.
- **Test.** The same test, with the same assertions.
