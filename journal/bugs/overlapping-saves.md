# Two saves to one path left no valid backup

- **Found by** the operator tester.
- **Symptom.** A member paused while it sent a backup, and the operator repeated `levee snapshot save` from another member. The second command
  verified its file and exited with 0. After the first member resumed, `status` reported a checksum mismatch.
- **Cause.** Both commands wrote to `FILE.unverified.part`. The second renamed that inode to `FILE` while the first still had it open.
- **Fix.** Each command uses a directory of its own, `FILE.unverified-RANDOM`. The command that ends last replaces the file, with a backup that it has verified.
- **Other fixed names.** The export already had a random one. All others are inside the data directory, whose lock admits one process.
- **Cost.** A command that gets SIGKILL leaves its directory, which the next one no longer overwrites.
- **Test.** `TestOverlappingSavesShareNoTemporaryFile`.
