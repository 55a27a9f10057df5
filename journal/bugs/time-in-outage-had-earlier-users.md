# `--time` inside an outage returned the users from before it

**Found by** the tester of the operator's tools, by reading.

**Cause.** Two marks with one revision covered all the time between them, although `levee backup` had not seen the leases, users and tenants meanwhile.

**Fix.** A segment records a pause of the marks above 3 s. A time from then until that segment's end is refused.

**Cost.** Such a time fails also if nothing has changed. The error names the nearest times that work.

**Test.** `TestTimeInsideAnOutageIsRefusedAlthoughNoKeyHasChanged`.
