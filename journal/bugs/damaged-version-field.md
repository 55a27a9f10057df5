# A member did not recover from a damaged version field

- **Found by** the storage tester.
- **Symptom.** After a flipped bit in the version field of a run or of `values/MANIFEST`, every start exited with "format version 17".
- **Cause.** No checksum covers the field, and any unknown number counted as a newer release.
- **Fix.** An unknown version is damage if the index beside it is at a supported format. A later release writes a new layout only once the index is durably at its format.
  Package `integrity` classifies errors for the member, the snapshot sender and the readers of archives.
- **Test.** `TestDamagedVersionFieldIsCorruption`.
