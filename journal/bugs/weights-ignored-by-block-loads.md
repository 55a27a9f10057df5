# `--weight` had almost no effect on lists that miss the cache

**Found by** the tester of clients and connectors. Release 0.4.0 has it.

**How it showed.** Tenants with weights 32 and 1 got shares of 1.5 to 1.

**Cause.** These lists wait in the queue of block loads, whose order had the priority but not the tenant.

**Fix.** The tenants of one priority take turns at that queue by weight. A load that several tenants request is charged to the highest weight.

**Cost.** A tenant with a higher weight may not wait for the followers that would share its blocks.

**Test.** `TestQueuedLoadsStartByPriorityAndThenByWeight` in `scan`.
