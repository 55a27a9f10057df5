# `restore-prefix` failed on a large value, and near a quota

**Found by** the backup tester.

**Cause.** clientv3 sends at most 2 MiB by default. And keys were written and deleted in key order, so the prefix could pass its quota midway, in every attempt.

**Fix.** The member's limit decides the size. A first pass makes the changes that free space, and a second those that need it.

**Cost.** The prefix and the file are read twice.

**Test.** `TestPrefixWithALargeValueIsRestoredNearItsQuota`.
