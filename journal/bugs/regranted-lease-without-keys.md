# A standby kept the old TTL of a lease without keys

**Found by** the tester of the cutover's fixes.

**How it showed.** A lease ID that was revoked and granted again between two listings, and got no key, had its earlier TTL after a promotion.

**Cause.** Only a Put made the command read a TTL again.

**Fix.** Each listing also reads the next 256 TTLs again, in a cycle.

**Cost.** Up to 256 calls a second, and as many under the fence. With more leases, the correction takes a second for each 256.

**Tests.** `TestStandbyReadsTheTTLOfALeaseThatWasGrantedAgain` in `follow`.
