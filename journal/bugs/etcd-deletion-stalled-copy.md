# A large deletion in etcd stopped the copy for minutes

**Found by** the tester of the operator's tools. Release 0.4.0 has it.

**How it showed.** After one deletion of 150,000 keys, nothing was copied for over 280 s, and etcd used a whole core.

**Cause.** The watch asked for fragments, and etcd measures the whole fragment again after each event that it adds.

**Fix.** The command receives whole responses and divides them itself. One above 3 MiB needs a reservation from an eighth of the memory budget. Above that, a deletion of many keys causes a reload, and large values still use etcd's fragments.

**Cost.** etcd sends a response above 3 MiB a second time, because only its refusal tells the size.

**Tests.** `TestFollowerCopiesLargeResponsesOfEtcd` in `test/migration`.
