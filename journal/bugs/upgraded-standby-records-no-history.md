# A standby that was upgraded during a session recorded no history ID

- **Found by** an operator tester, in the documented order of an upgrade.
- **Symptom.** The source later returned with an old disk, and a reload deleted five keys of which the standby had the only copy.
- **Cause.** The command read the target's format once for each session, which outlives the restarts of members.
- **Fix.** Each refresh reads it again while it is below 5, and then starts the records that need it.
- **Cost.** One call a second to a standby of release 0.4.0.
- **Test.** `TestStandbyRecordsItsSourcesHistoryAfterAnUpgradeDuringTheSession`.
- **Without the fix.** If `adoptTargetFormat` does nothing, the test fails.
