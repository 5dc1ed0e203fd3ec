# A stopped shard without ranges stopped the archive

**Found by** a model's independent test of the operator's tools. The reserved nodes of an ended isolation were stopped, and removed later. The lag grew until then, and that period never became restorable.

**Cause.** Every time needed the shard's chain until the worker noticed its abandonment.

**Fix.** If the shard owned no range at its last archived barrier, and the directory has shown it as spare ever since, its chain follows another shard's barriers (`SpareShardProof`). The abandonment then
gets the chain's last time. The directory alone is no proof, since the worker can have missed a whole isolation.

**Cost.** One more barrier a second while a slice has a shard without ranges. The proof was in memory, so a worker that started after the nodes had stopped needed [another fix](worker-starts-beside-stopped-spare-shard.md).

**Test.** `ArchiveShardLifecycleTest.archivesEveryTimeWhileTheNodesOfASpareShardAreStopped`.
