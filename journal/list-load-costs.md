# What a block load costs in a storm

## The disk does not limit `production`

[Earlier runs](full-scale-storms.md) all read 650 to 690 MB/s, which suggested the disk. That guess was wrong. At 6e4f15d, on one 32-core machine, `production` read 686 MB/s and
`incompressible` 972 (one run each). In `production` the members used 13.8 cores and the clients 12.5. Block loads were 12% of the members' profile, and sending 33%.
Reading each block once per member would therefore save about 1.2 of 26 busy cores. By that estimate, neither admission in waves nor blocks stored ready for the wire would take that storm from 147 s to its target of 102.

## Small loads

Two reduced storms at 6e4f15d, one run each, on 5 cores of a shared machine:

- `namespaces --members 1 --scale 0.2 --objects 700000 --watchers 200 --write-rate 1500 --memory-limit 1GiB` took 46 s at 2.84 s/GB, and read 0.30 bytes per byte sent.
- `production --tls=false --members 3 --scale 0.1 --controllers 180 --memory-limit 256MiB --page-size 125 --watchers 200 --arrival-spread 8s` **did not end** in 90 s.
  The cores were saturated, bulk work was at its floor of 0.24 cores when sampled, and lists restarted 305 times with a retention of 30 s.
  With release 0.5.0 on four cores, one run was valid after 84 s, with 171 restarts. Without compaction it took 52 s, and its median controller 39 s, which exceeds that retention.

| One member, early in the storm | `namespaces` | `production` |
|---|---|---|
| Mean load, kB | 158 | 120 |
| Loads, % of the profile | 39 | 26 |
| Of the loads, %: reading runs | 31 | 43 |
| The index | 21 | 15 |
| Only its first seek | 11 | 7 |
| Decompression | 6 | 7 |
| Visiting the positions of all lists, in and outside loads, relative to the loads, % | 10 | 13 |

Decompression, which wire-ready blocks would remove, is small. The costs that every load pays once are larger: the seek, one read for each run, and the visits of all lists.
In `namespaces` a load had about a third of the block size, probably because it is sized for the lists that already wait for it.

## Next steps, none of them built or measured

1. Size a load for the lists that have its keys just ahead, not only for its requesters (`computeReadAheadLocked`). The risk is the eviction between two pieces that [list-sharing.md](list-sharing.md) describes.
2. Keep the lists' positions ordered by key, so that `countListsLocked` and `selectPointsLocked` do not compare every list's keys under the cache's mutex.

On idle cores the reduced `production` storm ends, but [one with equal ranges hardly did](bugs/lists-restart-forever.md).
