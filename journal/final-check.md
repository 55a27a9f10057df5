# The final check of 0.5.0

Each check ran once, on the commit that its row names. Fixes continued meanwhile, so no row is of the last commit. Unless stated, other programs saturated the machine.

| Check | Commit | Result |
|---|---|---|
| `verify --members 5 --learners 3 --extra-writers 400 --duration 20m`, seed 812591 | 980db68 | PASS: 71 rounds, 155 faults, 8,657,156 acknowledged writes and 156 installed snapshots. Memory peaked at 91 MiB |
| A tester's record under up to four overlapping faults | 715528b | 2,304 faults and 1.24 million calls. No lost write or wrong answer; [one minor bug](bugs/removed-member-leaves-lock-keys.md) |
| Rolling upgrades under leased Txns, with 704 kills from 0.3.0 and 707 from 0.4.0 | 980db68 | No discarded store, equal hashes, and every acknowledged key. The control, from 0.3.0 to 0.4.0, discarded 22 stores in 94 kills |
| Every case of `make migration-fault-test`, with seed 0 | 715528b | **996 of 1,002 passed.** Four showed [a bug that is now fixed](bugs/restarted-follower-gives-up-during-a-stop.md), and in two an overloaded etcd answered too late. None had a wrong record |
| `overload --case random --duration 30m --seed 4101`, one member of 128 MiB | 980db68 | Valid, in at most 81.9% |
| The same with seed 5150282 | 1871630 | Valid, in at most 80.1%. A first start was stopped after 5 minutes, when other tests had filled the disk and raised `NOSPACE` |
| Seed 4101 with five members of 2 GiB | 715528b | **[Invalid](random-overload.md#an-invalid-run-with-five-members)**, and not repeated |
| Full-scale storms on a quiet machine | | [All valid](cost-of-the-fixes.md) |

## What the record did not cover

It had at most 30,000 keys in a deletion, and budgets of 128 and 192 MiB. It lacked `auth enable` and `auth disable` under faults, automatic compaction, torn blocks and `--trust-disk`.
Its checker reported 33 of 34 planted defects. The round of the other one probably had no operation that it applies to.

## Leads that nobody has followed

None of these was reproduced on purpose, so none has a test.

- One lease had keys 160 s after its deadline, while leaders changed at most 19 s apart. Each new leader restarts the TTLs, which would explain it, but that lease's TTL was not recorded.
- Several restores from archives, at revisions around an outage of `levee backup`, had leases that were revoked 4 to 8 s earlier. One `--time` was refused outside the outages that `verify` listed.
- By reading: watch streams that wait to catch up or to resume still have an [uncharged goroutine](bugs/goroutines-of-waiting-watch-streams.md) each, and a proxy's watch above `--max-watchers` can make its client list in a loop.
- By reading: a corrupt member that restarts in a loop describes itself as undamaged between its failures, so another one can count it as a copy. [It was real, and is fixed](unsafe-defaults.md).
- By reading: a new member that receives the snapshot of a store from etcd before that store's first reclamation could miss a deletion in its summary of compacted keys. One attempt did not reach that window.
- By reading: a `levee migrate` of 0.4.0 that follows one of 0.5.0 confirms no leases, so the standby's archive confirms none either.
- With four threads of python3-etcd3, 6 of 1,200 forbidden `watch_once` calls timed out instead of raising an error.
- Beside lists and 60 to 120 clients that retried a wrong password, up to 3% of correct logins were refused.
