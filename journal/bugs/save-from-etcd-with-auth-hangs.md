# `levee snapshot save` never ended against an etcd with Auth

- **Found by** an operator tester, in the documented move with a snapshot.
- **Symptom.** No output for 10 minutes with etcd 3.6 and 3.7, and `invalid auth token` with 3.5.
- **Cause.** The command sent the password as `authorization: Basic`, which only Levee understands. etcd took it for a token, and clientv3 repeats a snapshot stream after a token error without a bound.
- **Fix.** The command first calls Levee's own method without credentials. A member that lacks it gets `Authenticate` and a token, and never the Basic form. A refusal of the credentials ends the download.
  The other gRPC commands already used `Authenticate`, and the HTTP commands send credentials only to paths of Levee.
- **Cost.** One more connection for each endpoint, and up to 7 s for one that does not answer.
- **Test.** `TestSnapshotOfAnEtcdWithAuthUsesAToken`.
