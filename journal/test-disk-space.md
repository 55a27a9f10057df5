# The disk space of test members

**Problem.** An idle member preallocates 260 MiB, so that it survives a full disk ([disk-credit.md](disk-credit.md)). The tests run about a hundred members at a time, and a full run needed 30 GB.

| Option | Result |
|---|---|
| Report a small capacity to the member | Not built. A reserve of 32 MiB needs a capacity of 96 MiB, which also cuts the log segments, memtables and merges to 1.5 MiB. The tests would no longer run the sizes that users run |
| A flag for the reserve | Not built. It would be an option that only weakens a guarantee, and the earlier releases in the upgrade tests would reject it |
| Shrink only the reserve, to one file, and only on a file system above 4 GiB | Chosen. Every threshold stays, and the tests of full disks, whose file systems are smaller, keep the real reserve |

`membertest` sets the field `HasSmallDiskReserve`. Processes get an environment variable, which `binarytest` sets for every test that builds a binary, so it also reaches the members of `levee-bench` and `levee dev`.
A first version asked `testing.Testing()` in `localcluster`. That linked the package `testing` into `levee`, and missed those members.

**Result.** Peak size of `TMPDIR` during `go test -parallel 4 ./internal/server/member`, sampled twice a second, one run each: 3,092 MiB before, 758 MiB after.

**Next.** Members of earlier releases still take 260 MiB each. Measure the peak of a whole `make test`, and raise `-parallel` where only the disk space limited it.
