# `extract` needs far more than four times its output (open)

**Found by** the backup tester.

**How it showed.** An output of 20 MiB failed in 160 MiB, because its snapshot had 300 MiB of history.

**Cause.** `extract` downloads the snapshot and unpacks it, before it compacts.

**Not fixed.** Unpacking during the download would halve the need, which would still follow the snapshot. Only reading the store inside the archive, by ranges, would make it follow the output.

**Test.** `TestExtractNeedsSpaceInProportionToItsOutput` is expected to fail.
