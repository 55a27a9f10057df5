# Mirror and List ignored the result of Sync

- **Found by** the second clients tester.
- **Symptom.** After `Sync`, `Put` used all members, but `Mirror` stayed on its seed endpoint while that was down.
- **Cause.** The embedded `Sync` calls the `SetEndpoints` of clientv3, not that of `Client`.
- **Fix.** `Client` has its own `Sync`.
- **Cost.** None.
- **Test.** `TestDiscoveredEndpointsReachListsAndKeepThePreferredOne`.
