# The peer port buffered a long TLS handshake message after the handshake

- **Found by** the review of [the limit on TLS handshakes](tls-handshake-memory.md).
- **Symptom.** A client that had completed the handshake could make the member buffer 256 KiB for each connection, outside the ledger.
- **Cause.** crypto/tls reads a whole message before it checks its type. The peer listener's meter ended with the handshake, and only the client ports had a later check.
- **Fix.** Accepted peer connections use the same check. Dialed ones do not: they must accept session tickets, and go only to members.
- **Cost.** None.
- **Test.** `TestLongHandshakeMessageAfterTheTLSHandshakeIsRefused`.
