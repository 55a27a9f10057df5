# Unread input was on no ledger, and the monitor often could not see it

**Found by** [random overload](../connection-floods.md#still-open), and by reading the monitor.

**Symptom:** 3,000 connections with full receive buffers held up to 10% of 512 MiB, where the plan has 5% for sockets.

**Cause:** only the write buffers above 5% were charged. The monitor made up for the rest, by lowering the Go memory limit, but only if the cgroup reported the member's sockets.
Cgroup v1 does not by default, and the figures of a shared cgroup are ignored. The benchmarks turn that accounting on, so they hid the gap.

**Fix:** `write_buffers` is charged for all socket data above 5%, which displaces caches and calls. The sweeper also gives the monitor the sum of the kernel's queues,
and the monitor uses the larger of that and the cgroup's figure. The rule for closing stalled connections is unchanged.

Dirty pages in a shared cgroup remain unmeasured, because the kernel does not attribute them to a process.

**Cost:** smaller caches during such a flood.

**Tests:** `TestUnreadInputAboveTheSocketLimitIsCharged` and `TestSocketsCountOnceWhetherOrNotTheCgroupReportsThem`.
