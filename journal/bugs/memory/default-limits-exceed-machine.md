# The default limits exceeded a machine of 5 to 8 GiB

**Found by** the authors' sum of the [memory budget](../../design/memory-budget.md), by a model. No node ran under a real memory limit.

**Symptom.** Full rows, four result stores, the heap, the JVM and the smallest socket buffers exceeded the machine by up to 80 MiB.

**Cause.** Below 7.5 GiB the rows leave a constant 1.5 GiB, while the default `resultMemoryBytes` grew with the machine.

**Fix.** That default is at most a quarter of what `MemoryBudget` leaves beside the rows. A lower `rowMemoryBytes` would refuse writes after an upgrade.

**Cost.** With 7.5 GiB, a replica keeps 40 MiB of results in memory instead of 60, and reads older ones from disk. Nothing changes up to 5 GiB, or from 8 GiB on.

**Test.** `SettingTest.fitsSocketBuffersBesideRowsOfAnySize`, whose cases from 6 to 7.9 GiB fail without the fix.
