# `verify` reported expired objects as missing

**Found by** the backup tester.

**Cause.** It listed the archive once, and retention ran meanwhile.

**Fix.** For a missing object it lists the archive again, and ignores the object if it precedes the oldest snapshot. That costs one listing.

**Test.** `TestVerifyIgnoresObjectsThatExpireMeanwhile`.
