# A replaced certificate authority stopped `levee backup` and `levee migrate`

- **Found by** an operator tester, in the documented replacement of an authority.
- **Symptom.** Both commands retried `unknown authority` without an exit, so no supervisor restarted them.
- **Cause.** They read `--cacert` and `--source-cacert` once. etcd's library reloads only the client's certificate.
- **Fix.** Each handshake reads the files again.
- **Cost.** Three small reads for each connection.
- **Test.** `TestNewConnectionsTrustAReplacedAuthority`.
- **Without the fix.** If the authorities are read only once, the test fails.
