# A canceled Lock or Campaign undid its repetition

**Found by** the Auth tester, the tester of the whole record, and the tester of leads.

**How it showed.** A call timed out on a paused or cut-off member, and the client repeated it elsewhere. The first call's write landed second. Its cleanup deleted the waiting repetition's key, which failed with `session is expired`. A late `Campaign` also replaced a value that had been proclaimed since, in 60 of 60 rounds.

**Cause.** A call wrote its key unconditionally, also after its caller had left.

**Fix.** A call creates the key only if it is absent. It writes an existing key only at a `mod_revision` that it has read while its caller was present.

**Rejected.** "Only the call that created the key deletes it" is simpler, but breaks a plain retry loop: if the repetition's write precedes the first call's cleanup, no call ever deletes the key, and it holds the lock until its lease ends. Counting the live calls needs a counter that the key does not have.

**What remains.** A member that learns of a cancellation only after the repetition's write and one more round of consensus sees two concurrent calls with one lease. The later one's failure then deletes the key, unless it holds the name.

**Cost.** A repeated call makes two proposals instead of one.

**Tests.** `TestLateCallKeepsThePositionOfItsRepetition`, `TestLateCampaignKeepsAProclaimedValue`; `TestCanceledRepetitionDeletesTheKeyOfACanceledCall` guards the retry loop.
