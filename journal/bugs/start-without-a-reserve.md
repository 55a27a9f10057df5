# A few starts used up the reserve, and the member then did not start

**Found by** a review of the disk reserve.

**How it showed.** Beside a program that took every free byte, a member with only the log's part of its reserve failed at its fifth start. After the log had taken that part, the first start failed.

**Cause.** Each small write of a start released a file of 4 MiB, and the other program took the rest. Nothing was kept from the log.

**Fix.** Starts, stops and the first writes of the log take files of 32 KiB from a separate 4 MiB, which larger files refill. The same run then took 64 KiB for each start, and ended after 40 with most of the space left.

**Limit.** Each start writes a new manifest before it deletes the old one, whose blocks the other program takes. So no finite reserve lasts forever: it covers about 500 starts, or 48 after the log has taken all it can.

**Cost.** 4 MiB and 128 files for each member.

**Tests.** `TestMemberStartsRepeatedlyWhileAnotherProgramFillsTheDisk`, `TestLogLeavesPartOfTheReserveForAStart`.
