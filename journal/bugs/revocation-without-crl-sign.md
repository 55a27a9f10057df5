# Peers ignored the list of an authority without cRLSign

- **Found by** a tester of the fixes.
- **Symptom.** The client port refused a revoked certificate, but the peer port, which inherited the list, accepted it.
- **Cause.** Go's check of a list's signature also fails for a missing key usage. That failure was taken for another authority with the same name.
- **Fix.** Only the signature is checked.
- **Cost.** None.
- **Test.** `TestInheritedListOfAnAuthorityWithoutCRLSignApplies`.
