# No member could join after 40,000 removals

- **Found by** the tester of suspected faults.
- **Symptom.** An empty member got `handshake of 1067208 bytes exceeds the limit`.
- **Cause.** The cluster state kept every removed ID.
- **Fix.** From format 3 it keeps the newest 4,096. The upgrade entry trims an existing list.
- **Cost.** A member that returns after 4,096 later removals waits without a leader instead of exiting.
- **Test.** `TestRemovedIDsAreLimitedFromFormat3`.
