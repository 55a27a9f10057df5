# Kubernetes' bookmark case failed on a saturated machine

- **Found by** a run of the whole test suite.
- **Symptom.** `CachedWatchBookmarksWithCorrectResourceVersion` failed with `failed to create pod ... context deadline exceeded`.
- **Cause.** The upstream test uses one context of 3 s both to end its watch and for 100 Creates that are 10 ms apart. If a Create averages over 20 ms, that normal end can fall inside one. It is a speed limit by accident, and no fault of the server.
- **Fix.** Each Create has its own 3 s, and the case runs alone. The checks of bookmarks and resource versions are upstream's.
- **Cost.** 6 s of test time.
- **Test.** `TestStorageSuite`.
