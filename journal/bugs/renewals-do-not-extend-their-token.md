# Renewals did not extend their token

- **Found by** the client tester. Release 0.4.0 has it, and etcd does not.
- **Symptom.** A client of npm's `etcd3` only held a lease and a watch. After `--auth-token-ttl`, one broken connection expired the lease, because each new stream got `invalid auth token`.
- **Cause.** A stream checked its token once, and only a check extended it. That library logs in again only after a unary call fails.
- **Fix.** Each later request of a call extends its simple token: a batch of renewals, a new watch, or a step of a lock or an election. As in etcd, an idle stream and a watch's events extend nothing.
- **Cost.** One SHA-256 and one cache lookup for each such request.
- **Test.** `TestRequestsOfAnOpenStreamExtendItsToken`.

With that fix, a restart of the client's member still ended its watch.

- **Cause.** A new process received the leader's extensions only after up to 1 s, and until then rejected every token that was past its own expiry time.
- **Fix.** Until its first complete exchange, a member attempts one before it rejects a token, and waits up to 2 s for that.
- **Limit.** A member that leads at once after its restart receives the others' extensions only with their next call. If all members restart together, the extensions are lost.
- **Test.** `TestRestartedMemberAcceptsAnExtendedTokenAtOnce`.
- **Without the fix.** If `ExtendToken` does nothing, both cases of `TestRequestsOfAnOpenStreamExtendItsToken` fail. If the server fetches no extensions, `TestRestartedMemberAcceptsAnExtendedTokenAtOnce` fails.
