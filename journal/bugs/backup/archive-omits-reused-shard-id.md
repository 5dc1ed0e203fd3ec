# The archive omitted a shard whose ID had once been abandoned

**Found by** a model's independent test of the archive. After a restore of copies, an `isolate` created a shard with an abandoned ID. `backup --archive` then failed for times that `archive status` listed.

**Cause.** An abandonment was permanent, so no later time waited for that shard's chain.

**Fix.** Once the directory no longer shows the shard as abandoned, the abandonment ends at the slice's last archived time. It moves to the catalog's `endedAbandonments`, so that its times stay restorable.

**Cost.** A trailing field of the catalog. 0.4.0 ignores it, and so does not list the times of an ended abandonment.

**Test.** `ArchiveShardLifecycleTest.needsAnAbandonedShardAgainOnceItsIdHasReplicas`.
