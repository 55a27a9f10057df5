# A backup that could not start looked healthy

**Found by** the backup tester.

**How it showed.** Under a supervisor and without its cluster, the command restarted every 17 s, and its age never passed 15 s. No alert could fire.

**Cause.** The age began at zero, and the archive was read only after the cluster had answered. Each failed scrape also reset the alert's five minutes.

**Fix.** The archive is read first, and the age is infinite until it can restore something. The rule uses the last sample of two minutes. A gap was only a line in the log, and now has a metric and an alert.

**Cost.** A first snapshot that takes over five minutes raises the alert.

**Tests.** `TestAgeIsTrueWhileTheClusterIsUnreachable`, `TestAlertsFireOnlyForProblems`.
