# Timed-out writes queued without limit before a connection's renewals

- **Found by** the transport tester, as a regression of [the unlimited window](writes-limit-renewal-rate.md).
- **Symptom.** Puts that overloaded a link and timed out expired their connection's leases, and blocked it long after the overload.
- **Cause.** A grpc-go writer that its socket blocks handles a cancellation only after the call's data. The limit of concurrent streams does not bound that queue, because a canceled call returns its quota at once.
- **Fix.** While such a connection cancels over a quarter of its calls, the member lowers its stream window to 1 KiB. The extension for the rest of a write passes the same queue as the cancellation, so a queue longer than the timeout
  carries only that KiB of each. The window can rise again after 2,048 calls or 5 s without a cancellation. One member of 2 GiB, one clientv3 connection through a proxy of 100 Mbit/s, leases of 10 s, one run each:

  | Puts | Their timeout | Leases | Expired before | With the fix |
  |---|---|---|---|---|
  | 300 of 100 kB per second, for 15 s | 1 s | 100 | All (etcd 3.7.4: 90) | 0 |
  | 1,300 of 12 kB per second, for 60 s | 5 s | 500 | All | 0 |
  | 2,000 of 12 kB per second, for 30 s, in 128 MiB | 1 s | 100 | All | 0 |
  | The same for 25 s, in 2 GiB | 1 s | 2,000 | All | 155 and 233 |
  | The same for 30 s | 1 s | 5,000 | All | 4,315 |
  | 30 of 1 MB per second, for 25 s | 1 s | 100 | 80 | 53 |

  After 2,000 Puts per second, the connection stayed blocked for over 12 s before the fix, and for at most 0.6 s with it. In those rows, "all" counts the keep-alive channels that clientv3 closed.
- **Failed attempts.** A connection window of 16 MiB in place of the unlimited one: once it is exhausted, renewals take turns with the writes again, and 92 and 98 of 100 leases expired.
  The low window alone: the incomplete writes raised the limit of concurrent streams, and all 500 leases of the second row expired. So they no longer count for that limit on such a connection.
  A window of 49 KiB for the renewal stream, in place of 17 KiB: 116 of 2,000 and 3,896 of 5,000 leases still expired.
- **Rejected.** A low window before any cancellation: it adds a round trip to every write, and [has caused refusals](steady-writes-keep-window-low.md).
- **Cost.** While the window is low, a request above 1 KiB takes a further round trip. With 3,000 writers of 6 kB and a timeout of 1 s, the number of successful Puts varied tenfold between runs, with and without the fix.
- **Regressions.** [Timeouts](own-timeouts-keep-window-low.md) and [incomplete writes](window-stays-low-after-cancellations.md) kept the window low. [HAProxy can hang](haproxy-hangs-after-lowered-window.md).
- **Tests.** `TestCanceledPutsSendLittleOnceTheMemberHasSeenCancellations`, `TestWindowOfAnUnlimitedConnectionIsLoweredWhileItCancelsManyWrites`,
  `TestRenewalRestoresTheWindowAfterTheCancellationsExpire` and `TestIncompleteWritesDoNotRaiseTheStreamLimitAfterManyCancellations`.
- **Open.** The last three rows, and writes below 1 KiB, which the window does not shorten. The member also cannot remove what the client has queued before it sees the low window:
  `TestRenewalOfManyLeasesOvertakesCanceledPuts`, which is expected to fail.
- **Later.** Release 0.4.0 [replaced these window rules and their tests](../lease-renewal-delays.md).
