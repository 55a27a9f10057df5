# Journal

Each entry records one design decision: the problem, the options with their measurements, what failed, and the choice.
Entries describe the code at the time of the decision. [docs/](../docs) describes the current product.
[bugs/](bugs) has one report for each bug, named after its symptom. [patches/](patches) has unfinished changes, each described by the entry of the same name.

## Storage

- [Storage layout](storage-layout.md)
- [The Raft log](raft-log.md)
- [Partitioning the value store](partitioned-values.md)
- [Log retention, catch-up and snapshots](retention.md)
- [Snapshots, backups and the etcd import](snapshots.md)
- [What the verification of files costs](verification-cost.md)
- [Quota, full disks and restarts](disk-space.md)
- [Checks of the recovery from a full disk](full-disk-checks.md)
- [Changing formats in a running cluster](format-upgrades.md)
- [Export to etcd](etcd-export.md)
- [Migrating the files of formats 1 and 2](store-migration.md)
- [Pebble's management as a package, and where writes stall](index-package.md)
- [One reserve and one disk credit](disk-credit.md)
- [Large deletions become pending rows](pending-deletions.md)
- [Calls whose time follows the store, not the answer](call-times-by-size.md)
- [What remains after the key index](key-index-plan.md)
- [The key index: current state and history apart](key-index.md)
- [One table of latest states](latest-table.md)
- [The copier waits for heartbeats to be superseded](copy-lag.md)
- [Should runs be compressed by block?](compressed-runs.md)

## Replication and recovery

- [Consensus: a deterministic core, few wakeups, and batches that follow the load](consensus.md)
- [Catch-up at full scale](catch-up.md)
- [Feeding learners through followers](learner-relay.md)
- [One member's limits must not stop the others](slow-leader.md)
- [Recovering from old, empty and corrupt disks](disk-recovery.md)
- [Keeping recovery from starting a second cluster](second-cluster.md)
- [Revisions after a recovery, and stale backups](revision-bump.md)
- [Detecting a diverged member](divergence.md)
- [What the fault model excludes](fault-model.md)
- [A full member replaces its data by a snapshot](data-replacement.md)
- [A restore is told which cluster it replaces](explicit-replacement.md)
- [Peers and commands need format 5](minimum-peer-format.md)
- [One health score replaces eight transfer rules](leadership-score.md)
- [A silent leader is replaced after 250 ms](fast-failover.md)
- [Following a live cluster](live-migration.md)
- [Continuous backup and point-in-time restore](continuous-backup.md)
- [A dead voter and reboots](voter-demotion.md)
- [Moving stock clients away from a member that cannot serve](client-redirection.md)
- [The cutover reads etcd's log after the stop](cutover-seal.md)
- [A follower confirms its own reads](follower-reads.md)
- [Several rounds in flight on long links](pipelining.md)
- [Applying committed entries beside a slow fsync](slow-fsync.md)
- [Unsafe defaults](unsafe-defaults.md)
- [A lost zone, and then a reboot](zone-loss.md)

## Writes and leases

- [The write path: from two cores per member towards one](write-path.md)
- [Commands and apply](apply.md)
- [Stalls of apply under random overload](apply-stalls.md)
- [Leases](leases.md)
- [Operation speed: a yardstick against etcd, and its worst rows](operation-speed.md)
- [Renewals on a loaded connection](lease-renewal-delays.md)
- [Two million leases in 2 GiB](two-million-leases.md)
- [Less work on the apply goroutine](serial-apply.md)

## Lists

- [Sharing among thousands of lists, and on slow disks](list-sharing.md)
- [Making lists converge](list-convergence.md)
- [List scheduling](list-scheduling.md)
- [Descending lists, sorts and long keys](list-orders.md)
- [Compressed blocks in the list cache](list-compression.md)
- [The encodings of compressed responses](compression.md)
- [The working memory of reads](read-memory.md)
- [The server's CPU for a listed gigabyte](list-cpu.md)
- [What a block load costs in a storm](list-load-costs.md)
- [The size of a list's writes](list-write-size.md)
- [Spreading lists and watches over the members](spreading.md)

## Watches

- [Watches: a sender that never blocks, and one history reader](watch-history.md)
- [Watch fan-out](watch-fan-out.md)
- [Watches at scale: catch-up, large batches and 100,000 watchers](watch-scale.md)
- [Which limits of watches and leases are bugs](watch-and-lease-limits.md)
- [Which watch streams are evicted](watch-eviction.md)
- [Watches in a storm: previous values, shared segments and coalescing](watch-storm.md)
- [Catch-up by key range, and where previous values come from](catch-up-segments.md)
- [Watch streams wait and end without a goroutine each](stream-callbacks.md)

## Memory and scheduling

- [One memory ledger](memory-ledger.md)
- [Checking cgroup v2 without a machine that has it](cgroups.md)
- [One scheduler for bulk work](scheduler.md)
- [Pacing: keeping writes alive while lists take the CPUs](pacing.md)
- [Overload: what the reservations missed](overload.md)
- [Overload that nobody chose](random-overload.md)
- [Finding the client that causes the load](load-attribution.md)
- [One fair queue](fair-queue.md)
- [Keeping writes fast while lists take the CPUs](write-latency-control.md)
- [Members that share a disk](shared-disk-probes.md)
- [Where each limit of a tenant is decided](tenants.md)
- [Admission by time](admission-by-time.md)
- [The budget on hosts with cgroup v2, systemd and huge pages](budget-on-real-hosts.md)
- [Point reads limit bulk work on the disk](point-read-delay.md)

## Transport and clients

- [Transport: grpc-go, driven at the level of bytes](transport.md)
- [One response writer and one stall rule](stall-rule.md)
- [Floods from more connections than calls that fit](connection-floods.md)
- [Idle clients](idle-clients.md)
- [A client that survives failures](client.md)
- [Running Kubernetes on Levee](kubernetes.md)
- [Three behaviors of etcd](etcd-behaviors.md)
- [Which request windows keep renewals timely](request-windows.md)
- [An own HTTP/2 server](http2-server.md)
- [Auth](auth.md)
- [The JSON gateway](json-gateway.md)
- [The Lock and Election services](lock-and-election.md)
- [Pacing a client's requests so that its renewals stay timely](input-pacing.md)
- [Restarting a controller from a checkpoint](client-checkpoints.md)
- [Leaving a silent member](client-liveness.md)
- [The client's CPU for compressed lists](client-cpu.md)
- [grpc-go's bandwidth pings](bandwidth-pings.md)

## Measurement and checking

- [Baseline](baseline.md)
- [The storm's roofline, and the way to it](roofline.md)
- [The storm benchmark](storm-benchmark.md)
- [The storm set](storm-set.md)
- [Growth on one machine](growth.md)
- [Separate machines: the network is the limit](separate-machines.md)
- [What the fixes of 0.3.0 cost in the storm](cost-of-fixes.md)
- [Checking the promises from outside](fault-checking.md)
- [Bugs found](bugs-found.md)
- [The promises that 0.4.0 narrowed](narrowed-promises.md)
- [Suspected bugs that are limits](accepted-limits.md)
- [Processes that got SIGKILL on a shared machine](unexplained-kills.md)
- [Full-scale storms around the change of transport](full-scale-storms.md)
- [The fleet storm and its driver](fleet-storm.md)
- [The fleet storm on separate machines](fleet-on-separate-machines.md)
- [Where the storm's time goes](where-the-time-goes.md)
- [An independent check of release 0.4.0](final-check.md)
- [What the fixes of 0.5.0 cost in the storm](cost-of-the-fixes.md)
- [The final check of 0.5.0](final-check.md)
- [Independent checks of 0.6.0's first changes](checks-of-0.6.0.md)
- [The hard storms on one machine](hard-storms.md)
- [Limits on separate machines](limits-on-separate-machines.md)
- [The disk space of test members](test-disk-space.md)

## Background

- [Prior art: bounded-memory reads, watches and Raft logs](prior-art.md)
- [What the code assumes of its libraries](library-assumptions.md)
- [Packaging and the status command](packaging.md)
- [The manual's structure](manual.md)
