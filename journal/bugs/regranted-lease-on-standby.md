# A standby kept the TTL of an earlier grant

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** A lease ID was revoked and granted again for 600 s instead of 3 s. The promoted standby deleted its key after 3 s.

**Cause.** Only a new key made the command read a TTL again.

**Fix.** Every Put with a lease does. The TTL is sent only if it differs.

**Cost.** At most one more read of the source for each written lease and second, and 8 bytes for each lease.

**Tests.** `TestStandbyReadsTheTTLOfALeaseThatWasGrantedAgain` in `follow`.
