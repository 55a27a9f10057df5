# One key of a configuration file silently overrode another

- **Found by** the tester of access control, as a lead from reading.
- **Symptom.** A file with `client-cert-auth: true` at the top, and the `client-cert-auth: false` of etcd's sample under `client-transport-security`, started a member that required no certificate. Two lists of allowed names, or two files of authorities, were resolved in the same way.
- **Cause.** Several keys name one flag. They were applied in alphabetical order, and the last won.
- **Fix.** Different values fail the start, with both line numbers. An equal or empty value is no conflict.
- **Cost.** Such a file must be corrected before the upgrade.
- **Test.** `TestKeysThatGiveASettingDifferentValuesAreRefused`.
