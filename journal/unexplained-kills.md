# Processes that got SIGKILL on a shared machine

In two loaded test runs a member got SIGKILL, once in `TestSnapshotsCrossReleasesDuringUpgrade`. The sender was not identified.

| Candidate | Finding |
|---|---|
| The cgroup's limit | The kernel's log was complete, and had no OOM kill in a cgroup of that test |
| The member itself | It sends no signal |
| The parent-death signal | `localcluster` locks the creating thread until the member has exited |
| `localcluster` | It signals only the process group of a member that has not exited, and records that first |
| Another program on the machine | The likeliest. With 32,768 process IDs, they wrapped about every three minutes. Shell scripts ran beside the tests whose exit trap sends SIGKILL to every ID that they had started, exited or not. A signal to a thread's ID kills its whole process |

A load process of the benchmark, which has neither a memory limit of its own nor a parent-death signal, later also ended without any output.

Eight later runs of that test, on four loaded cores of a shared machine, had no SIGKILL. Seven passed, and one raised `NOSPACE` because the machine's disk was full.
