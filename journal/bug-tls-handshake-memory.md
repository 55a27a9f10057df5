# TLS handshakes of untrusted clients killed a member

- **Found by** the transport tester.
- **Symptom.** Many concurrent handshakes with a certificate chain of 240 kB caused an OOM kill in 1 to 8 s, before any authentication.
- **Cause.** crypto/tls buffers a Certificate message of up to 256 KiB in doubling buffers. A connection was charged 42 KiB. The peer port had the same fault for 256 connections.
- **Fix.** `socketio.HandshakeMeter` charges eight times the input above 8 KiB, and fails the handshake if that is refused. Client, metrics and HTTP listeners use `connections`. Each peer listener has 2 MiB of its own, so that clients cannot keep peers out, and the number of its handshakes follows the budget. On client ports, a server name above 255 bytes and a long handshake message after the handshake are refused too.
- **Cost.** A peer's handshake is limited to about 130 KiB. At 128 MiB, 64 peer handshakes run at once instead of 256.
- **Test.** `TestLargeTLSHandshakesAreLimitedByMemory`.
