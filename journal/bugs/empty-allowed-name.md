# A list of empty allowed names admitted every certificate

- **Found by** the review of the fixes to access control.
- **Symptom.** With `allowed-cn: [null]` or `[""]`, as a template writes for an unset variable, the member started without that restriction. So it did with `allowed-hostname`.
- **Cause.** Empty items were dropped, and an empty list means no restriction.
- **Fix.** A list in the file that has items, and only empty ones, is an error. `[]` and a key without a value, which etcd's sample file has, still mean no restriction.
- **Cost.** Such a file must be corrected before an upgrade.
- **Test.** `TestListWithOnlyEmptyItemsIsRefused`.
