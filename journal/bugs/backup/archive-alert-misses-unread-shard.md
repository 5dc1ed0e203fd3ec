# No alert fired for a shard that the worker had never read

**Found by** a model's independent test of the archive. A firewall hid new reserved nodes from the worker. After an `isolate`, no time became restorable, and `HotshardArchiveBehind` stayed silent.

**Cause.** A shard's replicas export its metric, and the alert ignores the 0 of a shard that no worker has read. The other shards' metrics were current.

**Fix.** Until a needed shard has exported a time, the other shards of its slice export no later time than it allows.

**Cost.** The alert then names the other shards. The worker's log names the unreachable one.

**Test.** `ArchiveShardLifecycleTest.reportsNoTimeAfterTheFirstUseOfAShardThatItHasNeverRead`.
