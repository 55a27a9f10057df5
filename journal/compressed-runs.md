# Should runs be compressed by block?

Each value is compressed by itself, once, and its bytes go unchanged from the log to the runs. Adjacent Pods are almost equal, so a block of them compresses far better.
But a point read must then decode the block. Commit 34fb082e has the prototype, `internal/bench/blockruns`. Nothing of it is in the product yet.

It packs 66,000 objects of each data set in key order, with MinLZ at its fastest level and a CRC for each block. A scan verifies and decodes every block.
A point read also reads its block from the page cache. One run on one core of a busy AMD EPYC VM:

| Ratio; point read in CPU µs and kB | Single values | 32 KiB | 64 KiB | 256 KiB | 64 KiB, a random 2% of the keys |
|---|---|---|---|---|---|
| `mix` | 1.68; 4.9, 3.4 | 2.99; 11.6, 15 | 3.34; 20.5, 27 | 3.72; 61.5, 96 | 2.87 |
| `pods` | 2.02; 8.4, 3.6 | 5.63; 12.1, 6.4 | 7.43; 15.9, 9.3 | 10.24; 36.1, 26 | 4.84 |
| `synthetic` | 2.40; 3.8, 1.3 | 2.85; 9.9, 13 | 2.87; 18.2, 24 | 2.91; 54.3, 91 | 2.87 |
| Incompressible | 1.00; 2.7, 3.0 | 1.00; 5.5, 36 | 1.00; 12.4, 68 | 1.00; 40.1, 265 | 1.00 |

A scan takes 0.15 to 0.24 CPU s/GB with blocks, and 0.23 to 0.41 with single values. Building blocks takes 0.5 to 1.0 s/GB, and the values must be decoded first.

## Decision

**Compress by block, in 32 KiB, where that saves at least a quarter.** `mix` then takes 44% less space, and a list reads that much less from the disk and decodes faster.
A point read costs 4 to 7 µs more, and is still one disk operation. Larger blocks gain 11% on `mix`, and nearly double that cost.
`synthetic` would save 16%, and incompressible values nothing, for reads of ten times the bytes. So each block decides, and the others keep today's records.

I expected young runs, whose keys are far apart, to compress badly. They keep most of the gain. They are also rewritten soonest, so still build blocks only in merges that write a large run.
At about 1 s/GB, that makes such a merge dearer, unless it copies a block without dead records unchanged.

This does not shrink `fleet` to 24 GB by itself: its Pods are under half of its bytes, and its history is in the log.

## What the next person should do

1. Add a third kind of block to `valuestore`: the records' keys and sizes, then one MinLZ block of the decoded values.
2. The index's checksum is that of the singly encoded value, and is an input of the state hash. Keep those 4 bytes in each record, and compare them as now. The block's salted CRC covers the contents.
3. `ReadValues` gets a decoded value from such a block, so check each caller that passes encoded bytes on. Size a read's buffers by the decoded block.
4. Measure `production` on the cloud disk and uniform Gets. The prototype had no cold disk, no merge and no member around it.
