# With JWTs, Patroni demotes its primary when its token expires

**Found by** the clients tester.

**Symptom.** Without any fault, Patroni 3.0.2 demoted its primary at the first expiry, and stayed demoted. It does that on etcd too.

**Cause.** It logs in again after a failed list, but not after a failed renewal. It lists only when its watch ends, and a watch outlives its token.

**Fix.** The member ends Patroni's watch when its JWT expires. A renewal in that moment [gets 503](patroni-renews-with-the-token-of-another-cluster.md), and is repeated with the new token.

**Cost.** One list, and one error in Patroni's log, for each token.

**Tests.** `TestWatchOfPatroniEndsWhenItsJWTExpires`, and `TestPrimaryOutlivesItsJWTs` in `make patroni-test`.
