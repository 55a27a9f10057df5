# Only the first revocation list of a file counted

- **Found by** the operations tester.
- **Symptom.** With two authorities and their lists concatenated, a certificate in the second list wrote a key.
- **Cause.** `x509.ParseRevocationList` ignores trailing bytes, and etcd's library calls it once.
- **Fix.** Levee reads every list, and refuses other trailing bytes. A list applies [to its issuer's certificates](revocation-issuer.md).
- **Cost.** None. Lists are parsed when they change instead of in each handshake.
- **Test.** `TestCertificateLosesItsOpenAndNewConnections`.
