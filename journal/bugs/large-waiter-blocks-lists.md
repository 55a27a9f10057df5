# One `LeaseLeases` call blocked all lists on an idle member

**Found by** the HTTP/2 tester.

**Symptom.** Beside the most leases and watches and 26 unread lists, the call never returned, and neither did another client's Range.

**Cause.** It waited first in line for more than was available. The stall rule skipped a pool that was under half full, and the wait had no timeout.

**Fix.** The stall rule also runs while the first waiter needs more than is available. A reservation above the pool's floor waits at most 30 s, and is refused at once if resident memory leaves no room for it.

**Cost.** A response of several MiB that cannot be split can be refused where it used to wait.

**Tests.** `TestLargeWaiterEndsStalledStreamsOfAMostlyFreePool`, `TestWaitForSharedMemoryEnds`.
