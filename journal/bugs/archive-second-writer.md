# A second `levee backup` damaged or took over the archive

**Found by** the backup tester.

**How it showed.** A second command in the same directory replaced the first one's snapshot between its verification and its upload. The command of a cluster that was restored for a test took over the production archive for good. And after one lost S3 response, the only writer took its own segment for another's, and exited.

**Cause.** The only test of ownership was the conditional creation of a segment. It comes too late, either writer can win it, and an S3 client repeats it.

**Fix.** The work directory is locked before it is emptied. The head states when its writer will replace it, and the command of another cluster waits for that time and fails if the head has changed. After a conflict, the stored segment is compared with this command's uploads.

**Rejected.** Waiting for two of the second command's intervals fails if the first has a longer one.

**Cost.** After a restore, a new command starts 6 s later, or up to three of its predecessor's intervals after that stopped. Two optional fields in the head.

**Tests.** `TestSecondCommandLeavesTheWorkDirectoryOfTheFirst`, `TestCommandOfAnotherClusterLeavesAnArchiveInUse`, `TestLostResponseIsNoOtherWriter`.
