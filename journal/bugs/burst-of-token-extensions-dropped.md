# A burst of token uses did not reach the other members

**Found by** the tester of the fix that [shares a token's use](token-in-use-expires-on-other-members.md).

**Symptom.** Three members had 600 simple tokens each, all used at once every 10 s. The next member rejected two thirds of them.

**Cause.** A member's queue and the leader's log each kept 512 extensions, and dropped the rest. With 256 MiB, the cache of received extensions was sure to keep only 360.

**Fix.** One table replaces all three. It has 32 bytes for each token, and members exchange its changes in pages until none is left.
An entry has only a digest and an expiry time, so the member verifies the token's signature, and takes the user from it.

**Cost.** An extended token now ends with its signing key, after at least 48 starts of members, also on a member that has received its extension. A member returns each received change to the leader once.
The table has the memory of that cache, and is in the ledger. Beyond about 10 tokens for each MiB of the budget, those that expire first are valid only where they were used.

**Tests.** `TestExtensionsOfTwoBusyMembersReachAThird`, `TestExtensionTableIsBoundedAndListsEachChangeOnce`, `TestExtensionValidatesOnlyASignedSimpleToken`.
