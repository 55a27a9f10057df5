# A TLS client sent its password in plaintext

**Found by** the tester of clients and connectors.

**How it showed.** A member advertised an `http` and an `https` URL. With `AutoSyncInterval`, 7 to 9 of 20 clients that were given only the second sent their password and received their list over the first.

**Cause.** clientv3 takes the credentials of all endpoints from the first, but its `Dial` takes them from the dialed URL.

**Fix.** If the first configured endpoint is secure, discovery drops the others. A member without a secure URL is then not used.

**Test.** `TestClientWithTLSDiscoversNoPlaintextEndpoint`.
