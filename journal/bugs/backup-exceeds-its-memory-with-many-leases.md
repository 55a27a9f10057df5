# `levee backup` was killed in 512 MiB near a member's limit of leases

- **Found by** the tester of the operator's tools.
- **Symptom.** With 2.19 million leases, writes and a snapshot every 15 s, the command was OOM-killed in the limit of the shipped unit and Deployment (3 of 3; with 2.1 million and 60 s, 1 of 2). With the default interval and no load, it reached 492 MB. Release 0.4.0 stayed at up to 358 MB, and 200,000 leases fit.
- **Cause.** An entry of `leaseTable.recorded` had grown to 40 bytes, and `leaseEvidence` had added a second map. Both have 4.2 million slots for that many leases. A decoded listing took another 72 bytes for each lease. The command already had a Go memory limit, so the excess was live memory.
- **Fix.** The table stores a `packedLease` of 16 bytes, with an index for the tenant's name and one bit for the listing. A listing is decoded in fragments of 64 KiB, of which only the IDs remain. The archive's contents are unchanged.
- **Result.** The tester's script passes 2 of 2, with samples of up to 358 MB. A heap profile has 102 MiB for the table, 69 MiB for the second map and 69 MiB for a listing. The live heap peaked at about 320 MiB.
- **Rejected.** One map for both: their entries have different lifetimes, so each rule of removal would have changed. A value of 24 bytes with `unique.Handle`: by calculation, the tables would take 232 MiB.
- **Cost.** A session keeps the name of each tenant that has owned a lease, also after that tenant's deletion.
- **Limit.** The memory still grows with the number of leases, so those of a member above 2 GiB can need more than 512 MiB.
- **Tests.** `TestLeaseTablesFitTheShippedMemoryLimit` measures the tables. `TestPackedLeaseKeepsEachField` and `TestLeaseIDResponseHasTheHeaderAndEachLease` check the two encodings.
