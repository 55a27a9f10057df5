# `levee snapshot save --allow-stale` never left a member whose disk hung

- **Found by** a developer who read the cost of [an earlier fix](backup-of-an-idle-hung-member.md).
- **Symptom.** With the file system of the first of three endpoints frozen, the command still waited for it after 150 s.
- **Cause.** A stale backup is the last resort, so a member limits neither its wait for the apply nor that for its files. The command did not limit the wait for the first response either.
- **Fix.** With that flag, the command gives each endpoint but the last 75 s to begin. This is in the client, so it also covers earlier releases.
- **Cost.** A member that needs longer must be the last endpoint. The wait for the last remains unlimited, because its disk may recover and no other member is left.
- **Test.** `TestStaleSaveLimitsTheWaitForEachEndpointButTheLast`.
