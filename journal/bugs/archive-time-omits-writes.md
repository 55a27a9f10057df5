# `extract --time` omitted seconds of writes

**Found by** the backup tester.

**How it showed.** The member that `levee backup` read was paused for 6 s. The extracted file lacked 4.5 s of writes, with exit status 0. With its first two endpoints paused, the command could not start at all.

**Cause.** A read waited 10 s for one member, and `extract` accepted a time mark that was 5 s old.

**Fix.** Reads leave a silent member after 0.5 s, as those of `levee migrate` do, and a mark may be 0.5 s old. The same run then omitted 51 ms.

That was incomplete, as the tester of this fix showed: a mark had the time of its response, so after 5 s of packet loss it omitted 7 s. Marks now also have the start of their read, from which the distance counts.

The manual had promised 0.1 s, so a mark may now be only that old, and reads start every 50 ms. A snapshot no longer counts as a mark: it has the time of its download's end, and the revision of its start. Only a standby keeps 0.5 s, because it learns of its source's progress every 0.1 s.

**Cost.** A time inside a longer interval without marks is refused, and needs `--revision`. Beside writes, that begins at a read latency of 50 ms, and includes a few percent of the times in an archive of release 0.4.0. Segments have twice the marks.

**Tests.** `TestTimeOmitsAtMostATenthOfASecond`, `TestMarkOfASlowReadCoversNoLaterTime`, `TestTimeThatWouldOmitASecondOfWritesIsRefused`.
