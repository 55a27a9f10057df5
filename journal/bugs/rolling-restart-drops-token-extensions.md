# A quick rolling restart dropped the extensions of simple tokens

**Found by** the tester of the exchange of extensions. Release 0.4.0 has the bug too.

**Symptom.** Three members were restarted within 1.5 s, each after the previous one's `/readyz`. A token that was in use, but older than its TTL, then got `invalid auth token`.

**Cause.** Extensions are only in memory, and a new process first exchanged them after 1 s.

**Fix.** With Auth on, the readiness check attempts an exchange until one has succeeded.

**Cost.** That check can take up to 1 s longer until then. Its result does not depend on the exchange, because a leader of an earlier release refuses it.

**Test.** `TestRollingRestartKeepsTheExtensionOfAToken`, which failed without the fix.

**Open.** A restart of all members, or of a sole one, loses the extensions, so such a client must log in again, as clientv3 does by itself. A fix would have to store them, and was not attempted.
`TestRestartOfASoleMemberKeepsTheExtensionOfAToken` is an expected failure.
