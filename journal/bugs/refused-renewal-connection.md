# Package client renewed no lease while new connections were refused

- **Symptom.** Grants and Puts succeeded, but `KeepAlive` sent nothing, so the lease expired.
- **Cause.** The [separate connection for renewals](../lease-renewal-delays.md) opens at the first renewal, and a full member refuses new connections. It reserves a renewal stream only on existing ones.
- **Fix.** If the separate connection has failed on every endpoint, and the shared one is ready, the renewal stream opens on the shared one.
- **Rejected.** Connecting at the start: a full member also closes connections that have never completed a call. Sharing after a timeout: a saturated link would cause that too.
- **Cost.** That stream stays on the shared connection until it ends, where other calls can delay it as they do with clientv3.
- **Test.** `TestRenewalsSucceedWhileNewConnectionsAreRefused`.
