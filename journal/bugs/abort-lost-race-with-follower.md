# `levee migrate abort` failed beside a running `levee migrate`

**Found by** the test of faults at each step of a migration, with Auth.

**How it showed.** The operator started a stopped etcd and ran `abort`. It failed with "another command has taken over the target", and left the fence for some seconds more.

**Cause.** The running command found a change of users first, and replaced the session that `abort` had read.

**Fix.** `abort` reads the session again.

**Cost.** One more read of the status for each replaced session, within the command's existing timeout.

**Test.** `TestAbortSucceedsAfterAnotherCommandHasReplacedTheSession` in `follow`.
