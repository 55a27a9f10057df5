# The peer port was less protected than the flags suggested

- **Found by** the reader of the documented limits.
- **Symptom.** With `--peer-trusted-ca-file` and an `http` peer URL, a member only warned and accepted any peer. With one authority for both sides, a certificate that the client port rejected, by name or as revoked, passed the handshake of the peer port.
- **Cause.** The first was allowed for all configurations, although only one step of enabling TLS needs it. For the second, each side's settings were checked alone.
- **Fix.** A plaintext peer URL fails the start, unless the member also listens with TLS and still advertises a plaintext URL. With a shared authority and no allowed names for peers, allowed names for clients fail the start, and the clients' revocation lists are the default for peers.
- **A bug of the first fix,** found by the tester of second clusters: revoking a client stopped the cluster if a member had the same serial number from another authority. A list of an unknown issuer applies to any certificate, as in etcd. An inherited list now applies only to its issuer's (`TestInheritedListAppliesOnlyToItsIssuer`).
- **Rejected.** Refusing every shared authority: kubeadm has one, and a client that the client port accepts can already add a member or take a backup. Refusing a lone `--client-crl-file`: the default protects those clusters without a change of their flags.
- **Cost.** The two refused configurations must be corrected before the upgrade. Authorities count as shared only if both files have the same key, not if one has signed the other.
- **Test.** `TestPlaintextPeerURLIsAcceptedOnlyWhileTLSIsBeingEnabled`, `TestRevokedClientIsRejectedOnThePeerPort`, `TestAllowedClientNamesNeedARestrictedPeerPort`.
