# An archive accepted a recreated cluster after a recovery of shard 0

**Found by** a model's independent test of the archive's slices. The latest cut was empty.

**Cause.** The archive recorded no first term if shard 0 had been recovered without rows, and later adopted that of the new cluster.

**Fix.** It records that term too. Copies from before the recovery also have another first term, but its ID counter, which follows the clocks, is lower. Only such a term replaces the recorded one.

**What remains.** A recreated cluster is accepted if its clocks precede the recovery, or if its shard 0 is also recovered without rows.

**Test.** `CatalogEditorTest.distinguishesARecreatedClusterFromCopiesThatPrecedeARecovery`.
