# A lost shard that only another slice knew stopped the archive

**Found by** a model's independent test of the archive. An `isolate` created a shard while its slice's worker was down, and all nodes then returned to earlier copies. No later time became restorable, and no alert fired.

**Cause.** Readers merge the first uses of all slices, but a worker knew only those of its own. So none started the lost shard's empty chain.

**Fix.** Each worker copies the uses of its shards from the other slices' catalogs (`SliceUseReader`). Its metric and its stall detection then also count them.

**Cost.** With several slices, each worker reads one other slice's last checkpoint every 2 s.

**Test.** `ArchiveShardLifecycleTest.continuesAfterTheLossOfAShardWhoseUseOnlyOtherSlicesHaveRecorded`.
