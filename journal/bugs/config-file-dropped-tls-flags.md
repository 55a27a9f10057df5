# `--config-file` dropped the flags that restrict access

**Found by** the review of unsafe defaults.

**How it showed.** With `--trusted-ca-file` beside a file that lacked it, a member served everyone, and only logged a notice.

**Cause.** As in etcd, the file replaces etcd's flags and variables.

**Fix.** A flag or variable that restricts access fails the start, unless the file sets it too. The tester of that fix found that `client-cert-auth: false` in the file still dropped the flag, so a default value does not count.

**Cost.** Such a setting must be moved or removed before the upgrade.

**Tests.** `TestFileDropsNoFlagThatRestrictsAccess` in `config`.
