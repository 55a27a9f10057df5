# `extract --time` omitted seconds of writes

**Found by** the backup tester.

**How it showed.** The member that `levee backup` read was paused for 6 s. The extracted file lacked 4.5 s of writes, with exit status 0. With its first two endpoints paused, the command could not start at all.

**Cause.** A read waited 10 s for one member, and `extract` accepted a time mark that was 5 s old.

**Fix.** Reads leave a silent member after 0.5 s, as those of `levee migrate` do, and a mark may be 0.5 s old. The same run then omitted 51 ms.

**Cost.** A time inside a longer interval without marks is refused, and needs `--revision`.

**Test.** `TestTimeThatWouldOmitASecondOfWritesIsRefused`.
