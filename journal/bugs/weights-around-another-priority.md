# Weights did not apply around a load of another priority

- **Found** as a remainder of [the first fix of weights](weights-ignored-by-block-loads.md).
- **Symptom.** If a load of another priority lay between those of two tenants, the tenant with weight 1 had all turns, and that with weight 32 none.
- **Cause.** A tenant could take another's turn only up to the first load of another priority, so that this load was not delayed.
- **Fix.** A due load may take the turn from behind it, and the displaced load gets its deadline. The other priority keeps its position.
- **Cost.** None measured.
- **Tests.** `TestWeightsApplyAroundTheLoadsOfAnotherPriority` and `TestWeightsDelayNoLoadOfAnotherPriority`.
