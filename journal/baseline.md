# Baseline

**Commit 49d646c** is the first that ran the full storm from start to finish. Later versions are measured against it, with this
command line, which must keep working:

```sh
go build -o bin/ ./cmd/... && bin/levee-bench storm
```

One run on an otherwise idle 32-core AMD EPYC virtual machine with one disk, seed 8224024201590965530, with `--enable-pprof` and two
profiles taken during the run. Every answer was verified, but **the run was invalid**: the lists took all the CPU, and the writes collapsed.

| | Before the storm | In the storm |
|---|---|---|
| Storm time | | 46.0 s; lists alone 44.9 s, 459 GB |
| Writes/s | 15,011 | 3,061; 72% failed |
| Write p50, p99 | 22.8 ms, 90 ms | 12.5 s, 20.4 s |
| Watch lag p99 | 463 ms | 1.8 s |
| Server cores, five members | 10.1 | 17.2 |
| Server CPU for lists | | 1.54 s/GB |
| Peak non-reclaimable memory | 783 MiB | 1,369 MiB, 67% of the budget |

Loading 2 million objects took 46.7 s.

Its 46.0 s is not a time to beat by itself. With most writes failing, the write path used little CPU and the watches had almost
nothing to catch up on. A valid run pays for both. [pacing.md](pacing.md) has the way from here to the first valid one.

When comparing, build `levee-bench` from the newer commit and pass each server after `--`. This commit's writer process
falls into quadratic work once it is behind, which made the collapse permanent.

## etcd 3.7.4

One run on a machine of the same type, while compilers also ran on it, with 20 GiB per member and `GOGC=400`: the lists alone took
197.0 s at 10.2 server CPU s/GB. Of the writes in the storm 86% failed, and 54% were already refused before it.
