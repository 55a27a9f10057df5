# `declare-lost` reported a failure after it had removed the voter

**Found by** the tester of the fix in [lagging-member-declares-voters-lost.md](lagging-member-declares-voters-lost.md).

**Symptom.** During a rolling upgrade, an endpoint of release 0.4.0 answered `member not found`, although the cluster served without the voter.

**Cause.** A leader of release 0.5.0 removes the lost voters itself. The endpoint then repeated the removal.

**Fix.** After that answer, the command reads the member list, and succeeds if it has none of the named voters. The command of release 0.4.0 still reports the failure.

**Cost.** After that one error, a `MemberList` of up to 10 s. The command depends on the text of that release's error.

**Test.** `TestDeclareLostSucceedsIfTheLeaderPrecedesAnEndpointOfRelease040` in `cmd/levee`.
