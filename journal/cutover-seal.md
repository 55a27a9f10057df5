# The cutover reads etcd's log after the stop

**State:** complete, with tests and manual, in [patches/cutover-seal.patch](patches/cutover-seal.patch). It is not applied, because it breaks the cutover command of 0.5.0, and one fault case is open.

## Problem

The cutover infers from sockets, timing and half-sent calls that etcd has exited and changed no user. It still loses a change of users just before the stop, and needs reachable peer URLs and one particular stop script.

## Design

`levee migrate seal` runs on each etcd host, follows the WAL, and reports whether it is locked and the index of its last request that the fence does not reject. The cutover promotes once all members are stopped, and no such index is above that of its last check.

| Option | Result |
|---|---|
| The stop command prints one receipt for each member | Rejected. A script of 0.5.0, a missing binary or a wrong directory would show only after etcd is stopped. A copied directory has no lock either, so it would pass. The login and the read of a 64 MB segment would prolong the pause |
| A separate `--seal-command`, started before the fence | Chosen. Each of those mistakes fails while etcd still serves, and the stop scripts of 0.5.0 work unchanged |
| The command takes the WAL's lock, so that etcd cannot restart | Rejected. It would also lock out a member that has crashed before the stop, and outlast a lost connection. Reporting each restart needs no lock |
| Keep the inference for an etcd without users | Rejected. It deletes nothing, and the first role can still be lost |
| Import etcd's WAL package | Rejected. It would add etcd's server module for a format of 40 lines, and it reads no growing file |

The frames, records and record types are the same in the sources of etcd 3.5.37, 3.6.18 and 3.7.4. The tests ran against all three.

## Results

- The source of `internal/transfer`, without tests, falls from 15,940 to 15,591 lines. `cmd/levee` grows by about 50.
- Both tests of the lost change pass as ordinary tests, and so does a cutover beside a gateway watch. SIGKILL now suffices for an etcd with users. One run of `TestCutoverUnderLoad/etcd` at its default size paused writes for 0.10 s.
- `test/migration` passes. Of 36 fault cases with etcd 3.5, 3.6 and 3.7, at the fence and the stop, 35 pass.
- `etcd-3.5-auth/cutover/stop-source/cutover-pause` failed once: its watch ended with `invalid auth token`, with the standby's token, in a run in which etcd was stopped for 30 s. That resembles the known issue of clients that list both clusters.
  `tokenTracker` excuses it only if the refusal has etcd's header, and this one had none. The test is unchanged, and the case has not been run without the patch.

## Costs

- Every cutover from etcd needs a new flag, and the binary on the etcd hosts. `--assume-source-stopped` replaces that with the operator's word, and then checks less than 0.5.0 does.
- The WAL does not show a request's result, so a refused change of users after the fence also ends the cutover, with etcd stopped.
- The patch deletes the tests of the peer monitor and the final check. `TestCutoverThatMissedTheStopOfAnEtcdWithAuthDoesNotPromote` becomes its opposite, because the log proves what a paused cutover has missed.

## Next

1. Decide whether the gain justifies the new flag, and apply the patch.
2. Run the open case with and without it, and then all of `make migration-fault-test` and the kube-apiserver test, which was only compiled.
3. Try the manual's `ssh` script on separate hosts. All runs were on one machine.
