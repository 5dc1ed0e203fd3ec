# A sliced restore printed "Restored" on a cluster that had served since

**Found by** a model's independent test of the archive. Each slice loaded nothing and exited with 0.

**Cause.** Only the unsliced command checked whether the restore had finished before it began. Also, one shard logged the completed sources for all. If another shard lost its files
between two attempts, the second skipped its rows and reported success.

**Fix.** Both forms share the check. A slice without shards says that it loaded nothing, since the others can finish first. Every shard logs the completed sources, and a source is
complete only if all owners say so.

**Cost.** One request for each pair of a backup shard and a new shard.

**Tests.** `RestoreScenarioTest.refusesEverySliceOnceTheClusterHasServed` and `loadsShardAgainThatHasLostItsChunksBetweenAttempts`.
`ArchiveCommandTest` repeated a killed slice while the other one could finish the restore, and expected success. It now has a third slice, which runs last.
`RestoreScenarioTest` has the cases in which a repeated slice or concurrent slices finish a restore.
