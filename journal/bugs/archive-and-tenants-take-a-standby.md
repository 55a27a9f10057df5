# With the endpoints of both clusters, `levee backup` and `levee tenant` used the standby

- **Found by** a developer who looked for the [mistake of `snapshot save`](save-takes-a-stale-standby.md) in the other commands.
- **Symptom.** `levee backup` archived a standby whose copy had stopped, which only the archive's age showed. `levee tenant list` sometimes printed its old tenants, and `levee tenant set` failed at random.
- **Cause.** They took the first endpoint, or a random one.
- **Fix.** They use a member that neither follows nor is fenced, if one answers within 3 s.
- **Cost.** On a standby with a member that does not answer, they start 3 s later.
- **Test.** `TestReaderWithTheEndpointsOfBothClustersUsesTheOneThatServes`.
