# The server's CPU for a listed gigabyte

## The problem

After the switch to our own HTTP/2 server, `plain` still cost 1.12 s of server CPU per listed GB at full scale. The socket alone costs 0.35.
The targets were 0.5 for `plain` and 1.0 for `production`.

The runs below are reduced: 4 cores of a shared machine, one member, 400,000 or 500,000 objects, 2,000 writes/s, 60 controllers (300 in `namespaces`).
Neighbors changed the cost of the unchanged controllers by up to 40% between runs, so that cost follows the server's in parentheses.

A profile of `plain` at 0.80 s/GB had 0.48 in `writev`, 0.12 in the handler, 0.12 in loads and 0.04 in reading window updates.
Only a quarter of `writev` was the copy. A fifth was in `tcp_write_xmit` itself, apparently for BBR's pacing timer.

## Large writes, not large pieces

The prototype had changed the size of pieces and of writes together, and I expected the pieces to matter.

| `plain` | Server (controllers), s/GB |
|---|---|
| Pieces of 256 KiB; writes and unsent data of 128 KiB | 0.81 (0.62), 0.80 (0.60) |
| Pieces of 992 KiB | 0.79 (0.66) |
| **Writes and unsent data of up to 512 KiB** | 0.55 (0.44) |
| Both | 0.54 (0.57), 0.51 (0.51) |
| Reno instead of BBR on the accepted socket | 0.83 (0.59) |
| Both, and Reno | 0.68 (0.65) |

Large pieces save the handler about 0.035 s/GB. They cost the clients as much, and a stalled client would hold four times the memory, so chunks keep their size.
The losing rows only set a constant or a socket option, and have no commit.

The larger limit is charged to `write_buffers`, and is granted only while that pool holds under a 24th of the budget. Otherwise the 600 connections of a member in `namespaces` could displace the block cache.
Two further rules were not measured by themselves. The wait for a socket writer, about 3 ms, counted as a slow path and would have stopped the growth.
The limit of an idle connection halves every 250 ms instead of restarting at 16 KiB, for clients that send their pages to the members in turn.

## Short streams

In `namespaces`, the walk that measured each stream took 8.5% of the profile, twice the walks of the loads, on the unpaced workers for point reads. Its only use was to tell short from long.
Streams now share the sizes of intervals of one block for 10 s. A short stream needs no exact size, so it also gets its revision after admission, and its watch has less to catch up.

## Pages

Pages already shared blocks and count tables. But a page needs its length before it requests its blocks, so each list that arrived before a load ended walked the same index rows.
One walk now builds a block without data for the revisions of all lists behind it. Measuring fell from 3.1% to 1.7% of the profile on one member, and from 2.6% to 2.1% on three whose caches held most of the data.
An earlier profile had 8.5%. Loading the blocks first would also save the second walk, but changes the load order on which lists converge, so I did not build it.

## Loads

`BenchmarkLoadBlock`, with the four binaries sharing one core so that they see the same noise. The time is relative to the first row, on three cores:

| Cumulative change | Time |
|---|---|
| Before | 1 |
| The value is copied into the block without an encoded copy | 0.97, 1.03, 1.06 |
| A scan's next record is located from the previous one | 0.83, 1.04, 1.03 |
| The value is decompressed into the block | 0.78, 0.87, 0.92 |

Only the last step has a clear gain, and it needs the first. Before them a load cost about 2.1 s/GB on a member: decompression 0.4, reads 0.4, the index 0.35, copies 0.3, locating 0.2.
No further small change stands out.

## Full TLS records lost

Each frame header is a TLS record of its own. Commit ef74c4a copied all buffers into full records instead. `plain` with TLS cost 1.22 (1.07) against 1.24 (1.05),
and `BenchmarkCachedGigabyte` 0.94, 1.02 and 0.95 against 1.07, 0.89 and 1.00. It was reverted.

## All changes together

Both sides have the scheduler's socket writers, which the first table lacks. The machine's load average was 30 to 80.

| Storm | Before | After |
|---|---|---|
| `plain` | 0.79 (0.90), 0.83 (0.93), 0.61 (0.77) | 0.71 (0.70), 0.86 (0.89), 0.72 (0.68) |
| `namespaces` | 1.68 (1.30), 1.40 (1.05), 1.97 (1.25) | 1.06 (0.93), 1.67 (1.09) |
| `small-pages`, three members | 0.94 (0.78) | 0.77 (0.78) |

**The gain of large writes did not reproduce in `plain`**, and relative to the controllers' cost it is slightly worse. With everything but the large writes, decompression in place and short streams, one run cost 0.59 (0.67).
With everything but short streams, `namespaces` cost 1.10 (0.75). Noise exceeds these differences, so the large writes need alternating pairs on a quiet machine.

## What remains

`production` reads 0.38 bytes for each byte sent. The socket (0.35), AES-GCM (0.3) and those loads (0.7) add up to 1.35 s/GB, so its target needs fewer loads or blocks stored ready for the wire. Neither was built.
