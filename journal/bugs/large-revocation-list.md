# A long revocation list took a member over its budget

- **Found by** the tester of the fixes to revocation and transport.
- **Symptom.** With 200,000 entries (7 MB), a member of 128 MiB reached 221 MiB, and kept 115 MiB. Release 0.2.0 had the peak too.
- **Cause.** crypto/x509 parses a list into about 20 times its size, and the first fix kept five copies.
- **Fix.** Clients and peers each have one sorted copy. A file above 1/256 of the budget is refused with the budget that it needs.
- **Cost.** That limit: about 14,000 entries in 128 MiB, and 230,000 in 2 GiB.
- **Test.** `TestRevocationListAppliesToTheCertificatesOfItsIssuer`.
