# A founder at an unlisted peer URL served a second cluster

**Found by** the tester of the operator's tools.

**How it showed.** A sole voter ran at another peer URL than its member list had, after a move or a restore, and its cluster grew. Its machine was later reinstalled. It founded an empty cluster while its peers dialed it, and kept serving.

**Cause.** Peers also dial a URL that a member has advertised. The empty member looked for itself in their member list only by URL, and took them for strangers.

**Fix.** If a caller's cluster lists nobody at that URL, the name counts. The member then waits, and names the `member update` that lets it rejoin.

- Joining at once was rejected: only a listed URL shows that an [empty process is that member](client-certificate-as-peer.md).
- Correcting the list at each start was rejected. After `member update`, the flag may be the obsolete one.

**Cost.** One `member update` by the operator. Peers that have restarted no longer know the advertised URL, so only the cluster record protects the founder then.

**Test.** `TestEmptyFounderAtAnUnlistedPeerURLFoundsNoCluster` in `consensus`.
