# A member reported format version 1 in a cluster of version 2

- **Found by** the operations tester.
- **Symptom.** An emptied member was started once with 0.1.0 and refused. With the right release it then served, and `levee_cluster_format_version` stayed 1.
- **Cause.** 0.1.0 stored the adopted cluster state without the fields that it does not know. The applied state replaced it only at a higher index.
- **Fix.** The applied state also replaces a different state of the same entry.
- **Cost.** None.
- **Test.** `TestAppliedStateCompletesAnAdoptedOne`.
