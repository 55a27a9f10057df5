# Revocation lists matched the wrong certificates

- **Found by** the tester of the fixes to revocation and transport.
- **Symptom.** An intermediate authority revoked a leaf with the same serial number as its own certificate, and all peer connections closed. A client of a revoked intermediate kept its access by not sending that certificate.
- **Cause.** The first fix, like etcd, compared a list with the serial numbers of all presented certificates, and of no others.
- **Fix.** A certificate is identified by its issuer and serial number, for the whole verified chain.
- **Cost.** 32 more bytes for each certificate of a connection.
- **Test.** `TestRevocationListAppliesToTheCertificatesOfItsIssuer`.
