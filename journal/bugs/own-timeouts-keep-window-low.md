# Timeouts that the lowered window caused kept it low

- **Found by** the clients tester, as a regression of [the window for canceled writes](canceled-writes-delay-renewals.md).
- **Symptom.** With a round trip of 100 ms and a timeout of 190 ms, no Put of 3 kB succeeded on a connection after one 2 s pause of its member.
- **Cause.** The pause's cancellations lowered the window. Each Put then took two round trips and timed out, and its reset kept the window low.
- **Failed attempt** (234549f, undone). A reset does not count if its stream, or a later one, has sent data after the lowered window. Such a write got its extension in time, so the client's queue was shorter than its timeout.
  A write that is canceled before its extension still counts. In the first three overload cases of the earlier fix, no lease expired (one run each).
  But the tester of that change overloaded 100 Mbit/s with Puts of 60 kB, each of which got its first extension and then timed out. The window rose, and all 100 leases expired in 5 of 5 runs, against none before. That is worse than this bug.
- **Rejected.** A time limit for the low window: in a real overload, the client would queue whole writes for several timeouts before the member could lower it again.
  Ignoring the resets of ended streams: they are the first sign of an overload. They include reads, which cannot be told apart there; those keep the window low only while the client cancels them.
- **Open.** It needs a timeout below two round trips. The low window stays, because without it an overloaded link expires all leases.
- **Test.** `TestWritesCanceledAfterTheirExtensionDoNotKeepTheWindowLow`, which is expected to fail.
- **Later.** Release 0.4.0 [replaced these window rules and their tests](../lease-renewal-delays.md).
