# A token in use expires on the other members

**Found by** the connector tester.

**Symptom.** Patroni demoted its primary when it changed its member after more than `--auth-token-ttl`. etcd and 0.4.0 do the same.

**Cause.** A use extended a simple token only on the member that saw it, and Patroni 3.0 does not log in again for a renewal.

**Fix.** Each member reports a token in use to the leader four times in its lifetime, and receives the others' reports in the same call. An unused token still expires everywhere.

**Cost.** One leader call each second from each member while Auth is enabled. Every member remembers every long-lived token.

**Test.** `TestTokenInUseSurvivesTheFailureOfItsMember`, and `make patroni-test`.
