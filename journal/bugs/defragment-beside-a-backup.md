# `Defragment` on a nearly full disk ended with `Unknown` during a backup

**Found by** the record tester.

**Cause.** Merges pause on a nearly full disk while a backup links their inputs. That error was not classified as a full disk.

**Fix.** It wraps `ENOSPC`, which the API reports as `database space exceeded`.

**Test.** `TestFullDiskCollectsATenthWithSpaceForOneFile`.
