# The test of hand-overs depended on the machine's speed

- **Found by** running the tests on a saturated machine.
- **Symptom.** `TestLeadershipMovesOnRequestAndOnStop` failed once, because the stopped leader knew no successor.
- **Cause.** `Stop` gives a hand-over one election timeout, which the test had cut to 400 ms.
- **Fix.** The test uses its own timeout as the election timeout. No election by timeout can then stand in for a hand-over either.
- **Cost.** None.
- **Test.** The same test, with the same assertions.
