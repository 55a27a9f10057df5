# Snapshots and backups carried a damaged table

- **Found by** the operator tester and the storage tester.
- **Symptom.** One sector of an index table was damaged on the leader's disk, while the page cache had the intact bytes. Both followers installed a snapshot
  with that sector, and at the next list all three members set their data aside. A backup with it was "verified", replaced the good one, and gave a cluster that could not list its keys.
- **Cause.** The sender sent with direct I/O, and verified the table through a second, buffered descriptor. The archive's checksums then vouched for the damaged bytes, and no reader checked anything else.
- **Fix.** One function, `verifyFile`, checks the bytes that enter or leave an archive against the file's own checksums: in the sender, the receiver, `save`, `status`, `restore` and `export`.
  A table needs random access. So it is hashed in windows of 256 KiB while it streams, and the check reads it again and compares each window with its hash. The sender also compares the manifests,
  and files of up to 64 KiB, with the bytes that [its inspection](missing-files.md) has read. `status` reads the files inside the backup through a file system view, and needs no disk space.
  `save` evicts the new file from the page cache before it verifies it.
- **Rejected.** Verifying with direct reads alone still compares two reads, which a failing disk can answer differently. Buffering a table takes up to 16 MiB for each transfer, in a budget of 128 MiB.
  A second pass on the receiver would read everything again while the sender's idle timeout runs.
- **Failed attempt.** The receiver first verified each chunk after `File.Write`, which may modify its argument, and does so in memory under the `invariants` tag. It uses `WriteAt`.
- **Cost.** See [verification-cost.md](../verification-cost.md).
- **Tests.** `TestSenderVerifiesTheBytesThatItSends`, `TestEveryReaderRefusesDamagedFileInIntactArchive`, and the seeded `TestRandomDamageIsHarmlessOrDetected` and `TestDamageStaysOnItsMember`.
