# One table of latest states

## The problem

The Writer kept the keys in use in a map, and all others in packed buckets. Each write moved a state from one to the other and back: two dependent cache misses and two copies.
A key had one bucket of 12 states, so some of 600,000 keys missed in every cycle although 1.2 million fitted. Point reads had a third cache, of 23,000 keys in 2 GiB.
[copy-lag.md](copy-lag.md#method) has the method of the figures below.

## Options

| Option | Verdict |
|---|---|
| Slots of 128 bytes with the key, as in a prototype | By calculation 480,000 keys in the same memory, fewer than the benchmark has. Long keys do not fit |
| Two buckets of 16 ways for each key | Not built: a key would need two locks, or a lock for many buckets |
| A hash that is not cryptographic | Not built. SHA-256 costs 0.3 µs per write, and a false match would make members diverge |
| A cache that the ledger resizes | Not built. Its growth would come out of the list cache, and it would shrink in a storm, when misses cost most |
| **One bucket of 64 ways, with 55 bytes a state** | Built, in the memory of the old caches: 17% of the index's constant share |

Readers add states too, so a lookup's result can be older than a write that the table has already evicted. Each bucket keeps the highest sequence that it has dropped or not stored.
A result is refused unless its lookup saw that sequence. The same bound tells the Writer whether a miss needs its unflushed rows, so eviction has no constraint. It replaced three mechanisms.

| 2 GiB, three alternating runs | 0.5.0 | The table alone |
|---|---|---|
| Cache and index lookups, µs per write | 2.7, 2.3, 2.7 | 1.3, 1.1, 0.9 |
| The whole store | 34.2, 28.7, 28.6 | 31.1, 28.4, 24.8 |

The whole store varies more between runs than the table gains. In 128 MiB, with 70,000 keys and [the copier's lag](copy-lag.md), cache and lookups fell from 9.9, 10.9 and 10.2 µs to 1.5, 1.9 and 1.6.

## Eviction

The first version used CLOCK. With more heartbeat keys than slots it evicts each key just before its next write, as the old cache did.

| Policy | Result in the unit test |
|---|---|
| CLOCK whose hand advances one way per miss | 51 to 54% misses at 1.5 times the capacity, but still 1% after eight cycles at half of it |
| **A key replaces only one that was written less recently** | 71% misses at 3 times the capacity, where 67% is the least; 0.4% after three cycles at half of it |

The second needs no state, because the lookup returns the key's last revision. Other keys, and all of the readers', take 8 transient ways.
With 100,000 heartbeat keys in 128 MiB at 12,000 writes/s, lookups cost 43, 41 and 48 µs per write with CLOCK, and 19, 23 and 20 with it (alternating, on a busy machine).

## A wrong guess

I allocated the table for read-only stores too, assuming that untouched pages cost nothing. The inspection of a backup opens a store with 4 GiB for its index, so each one allocated 696 MiB, and a test process reached 40 GB.

## Next

A miss costs about 45 µs in 128 MiB, so capacity matters most there. Each key is hashed twice, for its prefetch and for its write; passing the hash would save 0.15 µs. The gain for point reads is not measured.
