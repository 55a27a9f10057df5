# Patroni renews with the token of another cluster

**Found by** the developer who added Auth to `make patroni-test`.

**Symptom.** With Auth, Patroni demoted its primary when it moved to the target of a cutover.

**Cause.** A token is valid only in its cluster. Patroni 3.0 does not log in again for a renewal; only its watcher does, a moment later.

**Fix.** Its renewal with an invalid token gets a complete 503, which it repeats with its current token.

**Failed attempt.** At first that excluded a missing token, but Patroni sends none while its watcher logs in.

**Cost.** If nothing makes Patroni log in, it demotes after its `retry_timeout`, and not at once.

**Test.** `TestRenewalOfPatroniWithAnInvalidTokenCanBeRepeated`, and `make patroni-test`.
