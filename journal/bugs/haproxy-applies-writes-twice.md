# HAProxy in HTTP/2 mode applies writes twice

- **Found by** the client tester. etcd has it too.
- **Symptom.** Behind HAProxy 2.6.12, beside 400 concurrent lists, 6 to 74 Txns in 10 s created their key and then returned `Succeeded=false`. A member's SIGKILL also repeated Puts.
- **Cause.** Two defects of HAProxy. It takes trailers that it cannot decode yet for an oversized frame if its input buffer is full, and closes the connection with `INTERNAL_ERROR`. The member's frames are valid.
  After any lost connection it resets the unanswered calls with `REFUSED_STREAM`, and grpc-go repeats those.
- **Evidence.** HAProxy's commit 682f73b4 ("Report too large HEADERS frame only when rxbuf is empty", in 2.6.17) changes one line. Built without it, 3 of 3 runs had repeated Txns. With it, 3 of 3 had no error at all, but three SIGKILLs still repeated 8 Puts. TCP mode had none in either case.
- **No fix in the member.** A repeated request has no identifier, and equals a client's second write. A killed member cannot control what the proxy reports.
- **Remedy.** [TCP mode](../../docs/compatibility.md#http2-proxies) is the documented setup for all clients.
- **Cost.** None in the member. In TCP mode, HAProxy balances connections instead of calls, and can neither route nor log by method.
- **Test.** None: the defect needs HAProxy, and no change of the member could make such a test pass.
