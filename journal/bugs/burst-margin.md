# Small members exceeded 85% of their budget in bursts

**Found by** long runs of [random overload](../random-overload.md), which reached 86 to 96% of 128 MiB.

**Cause:** garbage always fills the Go heap to its limit, which put the cgroup at 79%. The margin to 85% was 7.7 MiB. In the 200 ms between two measurements, Pebble's memory grew by up to 7 MiB,
dirty pages by 2 MiB, and large allocations took the heap past its limit. The kernel's own memory rises with the age of the process, so old processes were at 79% more often.
The largest part was [pinned blocks](pinned-index-blocks.md).

**Wrong guess:** free slots in the heap's spans. At the highest peaks, live memory was only 41 to 55 MiB under a limit of over 80.

**Fix:** the Go limit leaves 4 MiB plus 3% of the budget below 83%, and twice that while there is ample room for garbage. Near 83%, the monitor measures every 20 ms.

**Cost:** more garbage collections. A member with little live memory has up to 6% of 128 MiB, or 3% of 2 GiB, less room for garbage, but keeps 18%.

**Test:** `TestSmallestBudgetHasRoomForABurst`.
