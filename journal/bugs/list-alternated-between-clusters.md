# A list with a password alternated between two clusters forever

**Found by** the tester of the fixes for overload and standbys. Release 0.4.0 has it.

**How it showed.** `List` of package `client` never ended if the client listed a source and its standby, and started on the standby.

**Cause.** The client logged in on the standby, was refused, and showed that token to the source. After `invalid auth token` it moved on, and so logged in on the standby again.

**Fix.** A rejected token is replaced once on the member that rejected it.

**Test.** `TestRejectedTokenIsReplacedOnceOnTheSameMember`.
