# A member did not recover from a bad sector

- **Found by** the storage tester.
- **Symptom.** On btrfs, every start exited with `input/output error` after one flipped bit.
- **Cause.** btrfs reports a failed checksum as EIO, as every file system does a bad sector. EIO was never corruption.
- **Fix.** A media error is corruption once the same bytes have failed 11 direct reads in 10 s, while a probe file could be written and read. That applies to a start,
  to background work and to a client's read, during whose confirmation the member keeps serving.
- **Same mistake elsewhere.** A segment that vanished under a running member was an ordinary error. Any failure of one `stat` of `values`, a transient one too, was corruption.
- **Rejected.** One repeated read cannot tell a bad sector from a volume that is detached for some seconds. Stopping at a client's first EIO would turn a failed request into an outage.
- **Cost.** Recovery from a bad sector starts 10 s later than from a failed checksum.
- **Tests.** `TestOnlyALastingErrorOfOneFileIsCorruption`, `TestOneFailedOperationOfAnInspectionIsNotCorruption` and `TestPermanentlyUnreadableSegmentIsSetAside`.
