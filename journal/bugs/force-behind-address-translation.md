# A member behind address translation forced a cluster beside its leader

- **Found by** a reading of the [fix for 0.0.0.0](force-with-unspecified-address.md).
- **Symptom.** The peers reached a voter at its listed URL, while it advertised another one. `--force-new-cluster` took effect although they had a leader, and so dropped their later writes.
- **Cause.** Only the advertised URLs told a member from a copy, which may be forced beside its original.
- **Fix.** The handshake names the dialed URL. A process that is dialed at a listed one is that member.
- **Not built.** Counting every dial with the member's ID. Peers also dial a copy that has once advertised its own URL.
- **Cost.** None. Peers of release 0.2.0 name no URL. Without any caller, the input equals that of a copy, so the forced cluster lists the advertised URL until a `member update`.
- **Test.** `TestForceNewClusterHasNoEffectBehindAddressTranslation`.
