# `levee backup` is killed in 512 MiB near a member's limit of leases (open)

- **Found by** the tester of the operator's tools.
- **Symptom.** With 2.19 million leases, writes and a snapshot every 15 s, the command was OOM-killed in the limit of the shipped unit and Deployment (2 of 2; with 2.1 million and 60 s, 1 of 2). With the default interval and no load, it reached 492 MB. Release 0.4.0 stayed at up to 358 MB, and 200,000 leases fit.
- **Cause.** By reading: two maps have an entry for each lease, one with a tenant's name, and a listing is decoded as a whole. The [rechecks](archive-misses-a-repeated-grant.md) and the [leases of a snapshot](archive-keeps-a-lease-that-only-a-snapshot-has.md) have since added 8 bytes each for a lease.
- **Not fixed.** No attempt was made, for lack of time. Merging the maps and replacing the name by an index should save about a third.
- **Workaround.** Give the command 1 GiB above a million leases. That figure is derived from the measurements above, and untested.
- **Test.** `TestLeaseTablesFitTheShippedMemoryLimit` is an expected failure. It measures only the tables.
