# A standby of a standby kept provisional TTLs

**Found by** the operations tester.

**How it showed.** With 30,000 leases, a promoted second-level standby gave leases of 3,600 s a TTL of 60 s, and deleted their keys.

**Cause.** It took the first standby's provisional TTL as confirmed, and rechecks only 256 confirmed TTLs in each listing.

**Fix.** `source.mayBeProvisional` decides for `levee migrate` and `levee backup` alike, and both keep reading such a TTL.

**Cost.** A standby of a standby reads every lease of 60 s in each listing.

**Test.** `TestStandbyOfAStandbyReadsProvisionalTTLsAgain` in `follow`.
