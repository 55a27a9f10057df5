# A revoked certificate kept its open connection

- **Found by** the tester of suspected faults.
- **Symptom.** 20 s after new connections were refused, an open one still created a watch and wrote a key.
- **Cause.** Certificates were checked only in the handshake.
- **Fix.** A connection keeps the serial numbers and key hashes of its verified chains. Once a second the member checks all client and peer connections against the current revocation lists and authorities. Authorities are compared by key, so renewing one closes nothing. Files count once they are unchanged for one interval, so a partly written one closes nothing either.
- **Cost.** About 200 bytes for each connection. Removing an authority now ends the connections that depend on it.
- **Test.** `TestCertificateLosesItsOpenAndNewConnections`, `TestRevokedPeerLosesItsOpenConnections`.
