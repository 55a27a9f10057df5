# A grown second cluster kept serving

**Found by** the tester of suspected faults, from a known limit.

**How it showed.** A founder that had lost its whole machine founded a second cluster, and two voters joined it. 20 s after the real cluster had started, both acknowledged writes.

**Cause.** Only a sole voter stopped on contact. The real cluster dials only the founder, whose exit would leave a quorum.

**Fix.** The founder commits a change that stops every member of its cluster. `--force-new-cluster` clears it.

"The cluster that is called stops" is not enough: once the founder has rejoined the real cluster, a leftover member of the second calls it too. So the cluster state has the time of its founding, or of a sole voter's last unverified self-election, and only the younger cluster stops.
Both times normally come from the founder's clock. Only a voter's call counts, so a forgotten learner stops nothing. With another cluster ID, the called member must be an initial member with the caller's token, name and peer URLs, so a mistyped `member add` does not stop an unrelated cluster.

**Cost.** Format 3: a change and two fields. A deliberate new cluster with the names, URLs and token of an abandoned one stops when [a majority](abandoned-voter-stops-cluster.md) of that one returns. A member that misses the commit keeps running without a quorum.

**Test.** `TestGrownSecondClusterStopsAndTheFirstServes` in `consensus`.
