# Finding the client that causes the load

**Problem.** One client listed all Secrets 425 times, writes took 0.7 s, and neither the log nor the metrics named it. Labels by client or prefix are unbounded.

| Option | Result |
|---|---|
| Counters on each connection, differenced by the command | Not built. A script that connects for each list is invisible, and the top rows of two cumulative lists cannot be differenced |
| Permanent tables with rotating windows | Not built. Every member pays all the time, and the prefix depth is fixed |
| Tables that exist only during a request, like a CPU profile | Chosen. It has no history, which the log of slow calls supplies |

A call counts its own messages, and adds them to the tables when it or the sample ends, so a watch event touches no shared state. The tables are set-associative,
with Space-Saving in each set: no allocation, no sort, and one mutex for each set. Stored keys need no approximation, because they arrive sorted.

## Measurements

On a shared 32-core VM under other load.

- `go test ./internal/server/activity -bench .`: 598 and 621 ns for each call without a sample, 895 and 970 ns with one.
- `levee-bench storm --scale 0.15 --members 3 --memory-limit 512MiB`, sampled continuously: the accounting had 0.05 s of a member's 13.06 CPU seconds (0.4%) in a profile.
  Storm times with and without it were not compared.
- In that storm, `etcdctl get --prefix` ran in a loop beside up to 46 lists. `levee top --sort lists` had it in the first row in five of five samples, each in 2.1 to 2.3 s.

**Wrong guess.** I expected bytes to single out the looping client. In a storm it was not among the first four rows, because the fair queue gives all listers
about the same rate. Hence the count of lists begun.
