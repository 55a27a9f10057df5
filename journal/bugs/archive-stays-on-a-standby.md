# `levee backup` stayed on a standby after its source had returned

- **Found by** a developer who read the [selection of a cluster](commands-choose-the-wrong-cluster.md).
- **Symptom.** A command with the endpoints of both clusters started while the source was down, and so archived the standby. If the copy did not resume, the archive got none of the source's later writes, which only its age showed.
- **Cause.** The cluster was selected only at the start of a session, and nothing ends a session on a healthy standby.
- **Fix.** A session on a standby probes the endpoints that may belong to another cluster. It ends once a Levee cluster with the latest writes answers, and the next session selects that.
- **Rejected.** Refusing the standby would leave it without a backup after the loss of its source.
- **Cost.** One probe of each such endpoint every 3 s. The move starts a chain, so the archive lacks the revisions between the standby's last and the new snapshot.
- **Test.** `TestCommandThatStartsOnAStandbyMovesToTheSourceWhenThatReturns`.
