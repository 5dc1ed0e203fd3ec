# A worker that started beside a stopped spare shard archived no time

**Found by** a model's independent test of the archive, as a limit of [an earlier fix](archive-waits-for-spare-shard.md). The archive lagged until the nodes were removed, and that period stayed unrestorable.

**Cause.** The proof that the shard was unused existed only in memory, and needed a barrier of that shard.

**Fix.** The catalog has the directory version of each proof, so the next worker continues it while the directory is unchanged. Without a proof, or without a chain, the worker records the period in which
the directory's leader shows the shard as spare (`SpareShardObserver`). A cut in that period omits the shard.

A spare shard can still hold a borrowed row with a committed change. So a period needs owners without a loan to it, and a cut checks that again for the other slices.

**What remains.** If the shard's record in the directory changed while no worker ran, the shard can have been used. That downtime is restorable only once its nodes return.

**Cost.** Two trailing fields of the catalog, which 0.4.0 ignores. While a spare shard is unreachable, the worker writes a checkpoint each second.

**Tests.** The tests of `ArchiveShardLifecycleTest` that name a spare shard.
