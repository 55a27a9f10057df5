# What the verification of files costs

[Archives](bugs/snapshot-carries-damage.md) and [generations](bugs/missing-files.md) are verified at each step. Release 0.2.0 wrote 150,000 keys with random values of 3,000 bytes
on a sole member of 2 GiB, which gave a backup of 480 MB. Both releases then ran alternately, three times each. The machine was overloaded, so these are CPU seconds, user and system together.

| Operation | 0.2.0 | 0.3.0 | Added work |
|---|---|---|---|
| Start until ready | 0.06 to 0.11 | 0.13 to 0.32 | A read-only opening first; both ends of each table; the root of each run file; the uncopied events |
| Member that sends a backup | 2.4 to 2.8 | 2.5 to 2.7 | The same inspection; tables are read again from the disk, no longer from the page cache |
| `snapshot save` | 4.0 to 4.1 | 6.7 to 7.2 | As `status`, from the disk |
| `snapshot status` | 0.6 | 2.1 to 2.2 | Each file's checksums; a second pass that reads every value |
| `snapshot restore` | 0.9 to 1.2 | 3.8 to 5.9 | The same, with the second pass from the disk |
| Import of the same keys from etcd | 8.4 to 8.8 | 11.3 to 12.0 | The copier [verifies whole log records](bugs/stale-log-block.md) |

Small values cost more. On a backup of 300,000 keys with values of 20 bytes (39 MB), `snapshot status` took 0.06 to 0.07 CPU seconds with 0.2.0, and 0.61 to 0.62 at commit 404b89b, in three alternating pairs.

A snapshot's receiver was not timed by itself. It computes one more CRC over the stream, reads the tables again, and inspects the result as a start does.
The figures for 0.3.0 include its other changes.
