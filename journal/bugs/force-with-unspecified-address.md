# A member that listened on 0.0.0.0 forced a cluster beside its leader

- **Found by** a tester of the fixes.
- **Symptom.** Without its `--initial-` flags, the member advertised 0.0.0.0. `--force-new-cluster` then took effect beside a running leader, lost a write and stopped the healthy voters. After a real loss, nobody could join the forced cluster.
- **Cause.** A member whose advertised URL the list lacks is taken for a copy, which may be forced beside its original.
- **Fix.** The flag is refused with an unspecified advertised host.
- **Cost.** Such a member needs `--initial-advertise-peer-urls` for a forced recovery. A [translated address](force-behind-address-translation.md) needed another fix.
- **Test.** `TestForcedClusterNeedsAPeerURLThatOthersCanDial`.
