# A copy that was forced at another address stopped the original cluster

**Found by** the tester of the operator's tools.

**How it showed.** A copy of a voter's directory got `--force-new-cluster` at a new peer URL, as in a recovery drill. The healthy original members exited and refused to start, if the copy had once run without the flag, or if a member joined the copy of a sole voter.

**Cause.** Peers kept dialing the URL that the copy had advertised, and obeyed its `replaced` refusal. And the forced member list kept the original's URL, so a new member dialed the original, which took it for a rival.

**Fix.** That refusal counts only at a URL of the member list. A member that is forced at an unlisted address lists its own peer URLs.

**Cost.** Such a recovery stops no former member, and a stale `--initial-advertise-peer-urls` then needs a `member update`.

**Test.** `TestCopyThatIsForcedAtAnotherPeerURLStopsNoOriginalMember` in `consensus`.
