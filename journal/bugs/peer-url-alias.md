# A member did not start if its peer address had two spellings

- **Found by** a comparison with etcd's handling of flags.
- **Symptom.** With `localhost` in `--initial-cluster` or in `member add`, and `127.0.0.1` in `--initial-advertise-peer-urls`, the member exited or waited without end. etcd accepts both.
- **Cause.** A member looked for itself in a member list by the text of its URLs.
- **Fix.** If the text matches no member, it resolves the URLs that have its scheme and port. That holds for founding, joining, restoring, and the checks of `--force-new-cluster`. Only a member with
  its own name or without a name can match: after a pod's address is reused, another member's DNS record may point at this one.
- **Not taken.** Replacing the advertised URLs with those of `--initial-cluster`. It misses `member add`, and the witness's file name would depend on DNS.
- **Cost.** DNS queries at the start, only if the text matches no member.
- **Test.** `TestInitialClusterMayNameAnotherHostForTheSameAddress`, `TestMemberAddMayNameAnotherHostForTheSameAddress`, `TestInitialClusterMustListTheAdvertisedAddress`.
