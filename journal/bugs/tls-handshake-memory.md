# TLS handshakes of untrusted clients killed a member

- **Found by** the transport tester.
- **Symptom.** Many concurrent handshakes with a certificate chain of 240 kB caused an OOM kill in 1 to 8 s, before any authentication.
- **Cause.** crypto/tls buffers a Certificate message of up to 256 KiB in doubling buffers. A connection was charged 42 KiB. The peer port had the same fault for 256 connections.
- **Fix.** `socketio.HandshakeMeter` charges 16 times the input above 8 KiB, and fails the handshake if that is refused. Client, metrics and HTTP listeners use `connections`, up to 1/16 of the budget. Each peer listener has 4 MiB of its own, so that clients cannot keep peers out, and the number of its handshakes follows the budget. On client ports, a server name above 255 bytes and a long handshake message after the handshake are refused too.
- **Failed attempt.** The first fix charged eight times the input, up to the whole pool. Random overload took it to 96% of 2 GiB with long chains of small certificates (seed 9005, round 1000013): parsing one takes ten times its size, and the garbage of failed handshakes accumulates during a collection.
- **Cost.** A peer's handshake is limited to about 130 KiB. At 128 MiB, 64 peer handshakes run at once instead of 256.
- **Tests.** `TestLargeTLSHandshakesAreLimitedByMemory` and `TestInputOfAllLargeHandshakesIsLimited`.
