# An import from etcd had none of the checks against stale blocks

- **Found by** the tester of the [salts of value files](bug-stale-run-block-spreads.md).
- **Symptom.** One block of an imported value file had the bytes of a deleted trial import. A read returned that import's value, or the block reached every member by snapshot.
- **Cause.** The imported cluster had format version 3, but its store had version 1 until the first start. So rows got no checksums, value files no salts, and tables no masks.
- **Open.** Making the format durable in the empty store before the first row passed the import tests, but had no full test run and is not included. `etcdctl defrag` after the import gives the value files salts.
