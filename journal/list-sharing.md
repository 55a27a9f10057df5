# Sharing among thousands of lists, and on slow disks

## The problem

The rules of [list-convergence.md](list-convergence.md) were tuned on 60 long lists a member and a fast disk. Beside that they failed in two ways.

**Lists below 16 MiB had no admission.** Each read two blocks ahead, so a thousand of them evicted each other's blocks between two pieces. With pages of 500, 200 lists got 998 pages/s and 1,000 got 81.

**The delay of a leading list was at most 1 s.** That guaranteed 60 lists 60 loads a second, which is most of a slow disk, so they hardly converged where it mattered most.

## The simulation

`go test ./internal/read/scan -v -run Simulated -simulation-scale 1` runs the real `Scanner` in virtual time. Only the store, the CPUs, the disks and the clients are models, with costs from
[list-scheduling.md](list-scheduling.md): 2.5 s/GB to read, 0.7 to send, and 2 to 3 in the client. The scheduler is ideal: it grants a send whenever the CPUs have no queue. A controller
watches after its list, and counts as done when its watch is current. A member has 2 cores and 400 MB of cache. Every figure is from seed 1, as seconds of the last / the median controller / bytes read per byte sent.

| Storm | Before | After |
|---|---|---|
| Plain | 42 / 42 / 0.07 | 42 / 42 / 0.07 |
| Mixed | 71 / 39 / 0.37 | 72 / 38 / 0.36 |
| Mixed, 0.7 cores | 108 / 106 / 0.23 | 99 / 94 / 0.18 |
| Mixed, 125 MB/s disk | 83 / 70 / 0.18 | 78 / 57 / 0.16 |
| Mixed, 300 lists | 169 / 115 / 0.14 | 146 / 96 / 0.08 |
| Mixed, half in pages over three members | 85 / 54 / 0.46 | 80 / 51 / 0.37 |
| The same, 125 MB/s disks | 137 / 102 / 0.29 | 101 / 71 / 0.18 |
| The same, all in pages of 30 MB | 93 / 77 / 0.19 | 84 / 69 / 0.17 |
| 600 controllers with four ranges of 1 to 15 MB | 26 / 22 / 0.67 | 24 / 20 / 0.63 |
| The same, in pages over three members | 41 / 37 / 1.15 | 34 / 28 / 0.85 |
| 3,000 paginated controllers | 67 / 56 / 0.60 | 46 / 32 / 0.34 |

"Before" had 4 workers and "after" has 8, which helps on slow disks and costs some sharing among short lists. The slow clients alone need 71 s in a mixed storm.

### Each rule's own gain

Each row turns one rule off in the commit "Simulate list storms, with waves and switchable sharing rules", with 4 workers, and names the storm that it changes most.

| Rule | Storm | Without | With |
|---|---|---|---|
| Short lists need a slot | 3,000 paginated | 86 / 74 / 0.69 | 41 / 29 / 0.26 |
| Admission in circular key order, not FIFO | 3,000 paginated | 87 / 66 / 0.90 | 41 / 29 / 0.26 |
| | Mixed, 300 lists | 173 / 118 / 0.15 | 154 / 110 / 0.09 |
| Blocks and read-ahead shrink with a list's share of the cache | 3,000 lists that their clients limit | 61 / 32 / 1.03 | 61 / 32 / 0.77 |
| A lone page's block ends with the page | Short ranges in pages | 38 / 31 / 1.00 | 35 / 29 / 0.87 |
| Leaders wait for followers | Pages, slow disks | 305 / 222 / 0.63 | 120 / 96 / 0.23 |
| They wait up to 5 s, not 1 s | Slow disk | 92 / 74 / 0.19 | 87 / 68 / 0.18 |
| A list whose page is at another member counts as a follower | Pages, slow disks | 165 / 146 / 0.35 | 120 / 96 / 0.23 |

With 8 workers one more rule matters: loads that are not yet due fill the disk's queue ahead of those that are. While the disk or the CPUs limit, such a load starts only if fewer than two run. For pages on slow disks, no limit
gave 124 s, three 102, two 98 and one 93 to 95. But one load made pages of 30 MB take 113 to 119 s instead of 95. Those lists move 60 MB between two visits, so two of them each took the other for a follower. They no longer count, which gave 84 s.

### Wrong guesses

- **A window.** A follower within an eighth of the cache will find the block cached, so it seemed harmless. But leaders then use up the window, and the next arrival finds the group spread out: 120 s against 92 for pages on slow disks. Removed.
- **Deferring whenever reading is saturated**, even with no load running, read 6% less and made the median 14 to 25% later in mixed storms. So there is no switch on the measured read amplification: a load waits
  only while other lists use what it leaves.

### Waves lost

In the same commit, `WAVES=2` holds a long list back until it overlaps a running one, or is the oldest after 0.2 s of idle capacity.

| Storm | Equal shares | Waves |
|---|---|---|
| Plain | 41.7 / 41.7 | 41.0 / 30.7 |
| Plain, limited by the clients | 134 / 134 | 134 / 133 |
| Mixed | 71 / 41 | 97 / 34 |
| Mixed, 0.7 cores | 105 / 102 | 137 / 70 |
| Mixed, slow disk | 87 / 68 | 126 / 63 |
| Mixed, 300 lists | 154 / 110 | 168 / 88 |
| Mixed, pages | 82 / 61 | 130 / 50 |

The expected gain of a fifth assumed that waves avoid catch-up. They avoid little: a controller that is done early receives the same events live. The median gains 7 to 32%. But a slow client is
recognized only after its admission, and one in the last wave starts its 60 s when the others are nearly done. The storm time is the last controller's, so equal shares stay. Above 128 long lists, circular admission forms waves by range anyway.

## On the server

One member of 2 GiB with its clients on an 8-core VM, one run each. `go test ./test/regression -run Thrash -full-size` lists 15 MB in pages of 500 from random keys of 1.5 GB. Pages/s, and bytes read per byte sent:

| Lists | With only [read-memory.md](read-memory.md) | With these rules |
|---|---|---|
| 200 | 1,226, 0.36 | 1,504, 0.40 |
| 1,000 | 1,202, 0.25 | 2,508, 0.05 |
| 3,000 | 16, 3.05 | 2,525, 0.02 |

`levee-bench storm namespaces --members 1 --scale 0.2 --objects 1000000 --watchers 800` took 11.5 s and read 3.3 GB. Version 0.1.0 had listed for 41 of the 600 controllers after 97 s, and read 49 GB.

The next rows compare with the same tree without these rules, which already had the scheduler. Storm and median controller, in seconds, on the same VM:

| Storm | Members | Without | With |
|---|---|---|---|
| `plain`, 60 controllers, 3 GB, three storms | 1 of 2 GiB | 13.1, 10.7, 12.3 | 12.6, 11.2, 12.7 |
| `incompressible`, `--scale 0.3`, 60 controllers, `--disk-rate 60MiB` | 1 of 512 MiB | 85.8 / 65.3 | 62.9 / 38.1 |
| `incompressible`, `--scale 0.2`, 180 controllers | 3 of 512 MiB | 14.8 / 8.3 | 13.6 / 7.3 |
| `production`, the same | 3 of 512 MiB | 41.1 / 34.0 | 42.3 / 29.4 |
| `namespaces`, the same | 3 of 512 MiB | 6.8 / 6.1 | 7.2 / 6.2 |

On the limited disk, reads fell from 3.6 to 2.4 GB. That run also wrote 2.7 GB instead of 1.8, and its write p99 was 350 ms instead of 241. Sixty short lists a member never queue, so the last row shows no gain.
`production` is limited by the CPUs. In a profile without TLS, at 2 GiB, the transport's writers took 39% of a member, loads 15% and the lists' goroutines 10%, so better sharing has little left to gain there.
