# An allowed common name with a comma admitted other certificates

- **Found by** the operations tester.
- **Symptom.** With `allowed-cn: ["admin, production"]`, that name was refused, and a certificate for `admin` could write.
- **Cause.** A YAML list was joined with commas and passed to the flag, which split it again.
- **Fix.** The items of a YAML list are assigned directly. A flag, a variable and a YAML string are still split at commas, as etcd's flag is.
- **Cost.** A file that has several names in one item of a list must list them separately.
- **Test.** `TestListItemInFileKeepsItsComma`.
