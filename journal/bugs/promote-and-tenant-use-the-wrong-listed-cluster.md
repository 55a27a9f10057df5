# `promote` and `levee tenant` used the wrong one of two listed clusters

**Found by** the tester of the cutover's final check, as leads.

**How it showed.** With the endpoints of a standby and of its source, which had itself been promoted, `levee migrate promote` reported success and promoted nothing. With the endpoints of etcd and its standby, `levee tenant list` sometimes failed with `unknown service levee.Tenants`.

**Cause.** `promote` took the first cluster that answered, and a promoted one for the result of an earlier run. `levee tenant` kept all endpoints unless a Levee cluster served, so etcd got a part of its calls.

**Fix.** Before `promote` reports an earlier promotion, it probes the endpoints, and refuses if one belongs to a standby. `levee tenant` omits the endpoints of a selected etcd.

**Cost.** A repeated `promote` waits up to 3 s for a silent endpoint. A standby that does not answer that probe goes unnoticed.

**Tests.** `TestPromotionReportsNoSuccessForThePromotedSourceOfAListedStandby` and `TestTenantCommandsOmitEtcdBesideItsStandby`.
