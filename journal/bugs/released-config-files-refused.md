# Configuration files that 0.2.0 accepted failed the start

- **Found by** the operator tester. It is a regression of keeping the spelling of text in YAML.
- **Symptom.** A member exited for `cors: {"*": {}}` or another mapping for an ignored setting, and for `auto-compaction-retention: 1e+06`.
- **Cause.** Each of these flags has the type string, so its node had to be a scalar and kept its spelling.
- **Fix.** An ignored setting may be a mapping, and the retention is formatted as a number. Other settings still refuse a mapping.
- **Cost.** None.
- **Tests.** `TestMappingIsAcceptedOnlyForAnIgnoredSetting`, `TestRetentionIsANumberInEverySpelling`.
