# Repeated Raft probes filled the leader's memory and a follower's link

**Found by** the consensus tester.

**Symptoms:** a leader of 128 MiB reached 188 MiB while 20 learners caught up over slow links. Beside 1,000 reads/s, a follower with a round trip of 80 ms never caught up:
its send queue overflowed before the first probe had arrived, and the next connection began with the same probe.

**Cause:** the Raft library repeats a probe, with its entries, at every heartbeat response, and each round of reads is a heartbeat. Its limit on bytes in flight does not cover probes.
Each repeat was read from the disk again. There was also no limit on all learners together, each of which can hold its own copy of the largest entry.

**Fix:** a probe that would repeat the last append's entries is sent without them, and nothing is read for it. Its acknowledgement moves the member to normal replication, so a lost probe
needs no special case. Unacknowledged appends to all learners share a limit of 16 windows, on the leader and on a relay. It counts acknowledgements and not the send queues, because
the sockets hold megabytes too. An append stops counting after 10 election timeouts.

**Failed attempt:** the first version hung new clusters in the simulation. An empty probe at index 0 with commit index 0 equaled the zero value of the filter for repeated appends.

**Cost:** one more round trip after a lost probe. Several slow learners can delay the others. The protocol is unchanged.

**Tests:** `TestProbeIsNotRepeatedWithItsEntries` and `TestAppendsToAllLearnersAreLimitedTogether`.
