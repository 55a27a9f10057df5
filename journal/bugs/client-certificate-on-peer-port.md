# Any client's certificate bypassed Auth on the peer port

**Found by** the tester of Auth, from the known issues.

**How it showed.** With one authority for clients and peers, the peer port answered a certificate that names no user.

**Cause.** Peers needed no allowed names, and the manual only warned.

**Fix.** Such a member refuses to enable Auth, also through a migration, and does not start while it is on. If another member enables Auth, it logs errors until its next start: stopping could end the quorum. The kubeadm example names its peers.

**Cost.** Such a cluster with Auth needs `--peer-cert-allowed-cn` before its upgrade.

**Tests.** `TestAuthNeedsAPeerPortThatRefusesClients` in `auth`.
