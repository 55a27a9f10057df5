# A user whose name has a colon could not save a backup

**Found by** the tester of documented contracts.

**How it showed.** `levee snapshot save --user system:backup --password secret` failed to authenticate.

**Cause.** Basic credentials were split at the first colon.

**Fix.** The member tries each existing user whose name and a colon start the credentials, the longest first.

**Cost.** If two users' names fit, a request may need two password checks.

**Tests.** `TestBasicCredentialsMayHaveColonsInTheNameAndThePassword` in `authenticate`.
