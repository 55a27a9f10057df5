# An import of very large values was OOM-killed

**Found by** the tester of the operator's tools.

**Symptom.** `levee snapshot restore --memory-budget 128MiB` was killed on an etcd snapshot with values of 10 MB.

**Cause.** The import holds a whole leaf of etcd's B+ tree, and about ten values in its queue and buffers. Nothing related their sizes to the budget.

**Fix.** It refuses a leaf above 1/8 of the budget before reading it, and a value above 1/32. The error says to raise the budget. A member of that budget could not accept such a value either.

**Cost.** Values above 4 MiB need more than the smallest budget.

**Test.** `TestImportRefusesValuesThatExceedTheBudget`.
