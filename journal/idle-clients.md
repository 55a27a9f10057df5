# Idle clients

**Problem.** A mutual-TLS client with a watch and a lease was charged 112 KiB. The goal was 12,000 of them in 2 GiB, which leaves 47 KiB each.
And with `ulimit -n 1024`, 1,124 idle connections stopped a member.

`TestFixedChargesMatchMeasuredMemory` measures a real member after garbage collection. Its connections have each sent a request of 40 kB and 30 deadlines.

| Bytes each | Heap + stacks before | Charge before | Heap + stacks now | Charge now |
|---|---|---|---|---|
| Connection | 11,306 + 10,355 | 26,624 | 11,196 + 10,355 | 26,624 |
| Mutual-TLS connection | 38,660 + 10,617 | 65,536 | 14,454 + 10,936 | 32,768 |
| Watch stream with one watch | 5,870 + 8,389 | 24,983 | 4,460 + 0 | 5,735 |
| Renewal stream | 4,630 + 8,389 | 24,576 | 3,403 + 0 | 5,120 |
| Put that waits for its request | 4,131 + 8,389 | 12,288 | 3,985 + 8,200 | 19,456 |

A connection's charge also covers about 3 KiB in the kernel. A call's old charge was too low: it claimed to cover 6 KiB of input as well, and a read's stack is 16 KiB while it runs.

With 12,000 clients, one member on a shared 32-core machine took 14,111 of 15,000 offered writes/s, refused nothing and lost no lease. It had reserved 500 MiB, and peaked at 1,139 MiB.

## Streams without a goroutine: 8 KiB each

A waiting handler's stack does not shrink below 8 KiB, because grpc-go's own frames are too large. And grpc-go ends a stream when its handler returns.
The handler now ends with `runtime.Goexit`, which runs grpc-go's deferred calls and skips its status. The frame reader starts a goroutine when a request arrives, and that stack is charged while it runs.
Without memory for it the request waits, and the stream stays open.

It has a price. At saturation, on an 8-core VM, `lease-renew` ran at 0.88 of its earlier rate and `lease-renew-once` at 0.91 (medians of three, with all other changes since 0.1.0). I guessed at the ledger and at stack growth. Answering a batch with one
write, reserving nothing for tiny requests and growing the stack in one step changed nothing: 209,000 against 239,000 renewals/s in one run. It was not profiled.

## TLS: 24 KiB each

`tls.Conn` keeps the buffer of the largest record that it has received (16 KiB), the parsed certificates (2.6 KiB with one small certificate) and its handshake buffer (1.3 KiB).

| Option | Verdict |
|---|---|
| Charge the worst case | 62 KiB a client, so about 9,000 clients |
| Charge the buffer as it grows | About 48 KiB for a client that never writes. A full member would have to close a client that starts to |
| **Clear those fields by reflection** | Chosen. The reader puts a pooled buffer in their place only while it has input |

The fields are found by name and type. If a Go version changes them, a test fails, and the member leaves them alone and charges 32 KiB more.
The table for decoding headers is 1 KiB instead of 4, because deadlines fill it. That was not measured alone. A client that ignores the setting can still fill 4 KiB.
That adds 6.3 kB of heap to a connection, which [a later fix](bugs/header-buffers.md) charges. grpc-go does not expose its decoder, so enforcing the setting needs a second HPACK parser in the frame reader, which was not built.

## Clients of a failed member

clientv3 is connected to every member, so only its two streams move. Each connection therefore prepays one watch stream and one renewal stream. That costs nothing in a
fleet that uses them, and a member that admitted the connection has their memory. The alternative, keeping 1/N of the connections free, would also serve clients behind a load balancer. By calculation it
lowers the capacity of three members to 9,000 clients, so it was not built.

## Descriptors and threads

`budget.Descriptors` divides `RLIMIT_NOFILE`. Clients get what the index, the log, peer handshakes, probes and a reserve leave. The metrics listeners had a plain limit of 128 connections, which idle ones filled. They
now share the reserve for probes, where a new connection closes an old one.

Threads need no limit of their own. Sockets take none, and disk reads run under the scheduler's workers. The exception was the TLS handshake, which reads three files: eight at a time now compute their answer.

## A burst on one new connection

The small fleet test failed in one of three full test runs: four Puts were refused just after their connection had opened, in 128 MiB with 9 MiB reserved. By reading, a burst above a connection's share
cannot wait in its socket if its HEADERS frames precede all of its DATA frames, so it is refused. Scaling the test's calls in flight with the budget made it pass, and was reverted, because that only hid the fault.
Raising the floor of `write_streams` from 0.5 to 1.9 MiB did not help: the test failed again, so the diagnosis is unconfirmed. Its small size was skipped until [the real cause](bugs/parallel-bursts-refused.md) was fixed.

## With the own HTTP/2 server

The goal was 40,000 clients in 2 GiB. **It is missed.** Connections can get 570 MB of that budget, or 14 kB each. One client takes 24 kB:
10.0 of heap and 4.1 of stack for its mutual-TLS connection, 3.9 for its watch, 3.0 for its renewal stream, and about 3 in the kernel.
The goal needs a larger share of the budget, and a poller in place of a goroutine for each connection. Neither was built.

A TLS connection's charge fell from 38 to 29 KiB. 8 KiB had been reserved for an incomplete frame, although an incomplete TLS record takes 18 KiB more.
Both now count as socket memory while they exist, and a connection that stalls inside one for a second is closed if that memory is exhausted. The charge of TLS itself, measured at 3.5 kB, fell from 6 to 5 KiB.

By calculation, 2 GiB now holds about 18,000 clients. One run with that many, on four shared cores, timed out while it was still connecting them. At 15,708 clients the member had reserved 477 MB, with 419 MB live and 732 MB resident.
It had refused 321 connections although their pool was below its limit, which was not diagnosed.

A heap profile of 1,000 TLS clients, each with a watch and a lease, shows 15 kB each and no large item. The two AES-GCM states take 1.8 kB, `tls.Conn` 0.9, the connection structs 1.7,
the HPACK table 1.1, the two streams' structs 2.5, their contexts 1.4 and the watch 1.0. With the stack and the kernel that is 22 kB.
Without a goroutine for each connection it would be 18 kB, or at most 31,000 clients with no slack in the charge. So nothing was changed.
