# The tokens of other members evict tokens in use

**Found by** the tester of the fix that [shares a token's use](token-in-use-expires-on-other-members.md). No release had the bug.

**Symptom.** Three members of 256 MiB had 1,600 simple tokens each, all in use. Each member rejected over half of its own.

**Cause.** Received extensions went into the cache of the member's own tokens, which so had to hold those of the whole cluster.

**Fix.** They have a cache of their own, which a member consults only for a token that it does not remember.

**Cost.** That cache takes half of the memory for remembered passwords. It later became [a compact table](burst-of-token-extensions-dropped.md).

**Test.** `TestExtensionsOfOtherMembersEvictNoTokenInUse`.
