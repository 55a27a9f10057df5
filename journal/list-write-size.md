# The size of a list's writes, and what else `production` costs

Reduced storms on 8 cores of a busy 32-core machine, with `--seed 1 --warm-up 3s`. Variants were consecutive storms on one cluster, switched by code that was not kept.

## Members of 512 MiB

**Problem.** `small-memory` took 89 s where `plain` took 54, with the same bytes read. Its chunks had 64 KiB, and its writes at most 128 KiB.

| `small-memory --members 1 --objects 800000 --controllers 60 --watchers 800 --prefix-watchers 2 --write-rate 10000` | Storm, s | Server s/GB, with writes |
|---|---|---|
| Pieces of 64 KiB | 16.6, 14.8 | 1.64, 1.62 |
| Pieces of 128 KiB | 15.7 | 1.54 |
| Pieces of 256 KiB, writes of 128 KiB | 14.9, 14.6 | 1.54, 1.51 |
| That, and blocks of 256 to 524 KiB | 14.0 | 1.37 |
| **Pieces and writes of 256 KiB** | 11.3 | 1.20 |

Only both together help. In the profiles, the kernel's wakeup of the reader lost half of its share. At 2 GiB, a limit of 256 KiB did as well as 512 (0.94 to 1.02 against 0.96 to 1.01 s/GB, three storms each), so all budgets now use it, and twice as many connections get it.
A stalled client keeps its last piece, so pieces are large only while `list_send` holds under a 24th of the budget. A list never waits for that memory.

With 600,000 objects, on new clusters and alternating: 11.0, 11.4 and 12.7 s at 8b32955, and 7.7, 9.3 and 9.1 s at eddc590. Peak memory stayed at 373 to 383 MiB.

## What did not shorten `production`

`production --members 1 --objects 800000 --controllers 60 --watchers 400 --prefix-watchers 2 --write-rate 6000 --arrival-spread 5s --slow-controller-rate 100MB`:

| Variant | Storm, s | Verdict |
|---|---|---|
| None | 31.2, 30.1 | |
| Pieces of 1 MiB, for which grpc-go clears less | 29.9, 29.2 | 3% is not worth four times the memory of a stalled client |
| Loads of at least 1 MiB | 34.5, 32.1 | Slower, although it read a tenth less |

**Wrong guess: the limit on socket writers idles cores.** With three members, twice as many writers left the same 0.9 of 8 cores idle, and the CPU limiter was not active. Larger client windows changed nothing either.
Every saturated storm, small or full, leaves 11 to 15% idle. An untested explanation is that Linux stops searching for an idle CPU at a wakeup once utilization passes 85%.

**Catch-up that reads only what it sends was not built.** In a storm that loaded 12.1 million events to send 1.7 million, the loader took 3.4% of the machine, and its index walk 0.9%. Fewer passes would make early controllers wait, for at most about 2%.
The same profile had 7.4% in the member's TLS, 5.3% in its bulk system calls, 4.2% in range handlers and 3.0% in block loads. The clients took 47%.

## The two storms with large events

At full scale and 8b32955, one run each, both were valid. `large-objects` took 126 s (lists 64 s, 415 GB of events), and `object-writes` 117 s (lists 60 s, 395 GB).
The [earlier runs](full-scale-storms.md) had timeouts of 100 and 110 s. The failed writes of that `object-writes` run did not recur, and their cause is unknown.
