# With the endpoints of two clusters, commands still chose the wrong one

- **Found by** a tester of the [earlier](save-takes-a-stale-standby.md) [fixes](archive-and-tenants-take-a-standby.md).
- **Symptom.** After a cutover, `levee migrate unfence` revived the former source, whose reads were stale, and `fence` reported success for it. `levee snapshot save` silently took a standby that was slow, or whose probe needed the password. An outage of the source ended `levee backup` if a lagging standby was listed.
- **Cause.** Each command had its own rule. Those took the first answer, knew no former source, or counted a failed probe as "no standby".
- **Fix.** `follow.SelectCluster` probes every endpoint, and orders the clusters: serving, fenced by hand, fenced by a cutover, standby. An endpoint that does not answer is not used. `fence` and `unfence` refuse two clusters, and `unfence` also a silent endpoint. A running `levee backup` does not move from a source to its standby.
- **Cost.** A member that does not answer delays the start by 1 s, or by the probe's timeout if no cluster serves.
- **Tests.** `TestCommandsWithTheEndpointsOfBothClustersDoNotTakeTheFormerSource`, `TestCommandsDoNotUseAnEndpointWhoseClusterIsUnknown`, `TestCommandWaitsForItsSourceAlthoughAStandbyAnswers`.
