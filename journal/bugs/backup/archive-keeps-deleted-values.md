# An idle shard kept other shards' deleted values in the archive

**Found by** a model's independent test of the archive. A log object with a deleted value outlived the retention period, although its shard had a newer base.

**Cause.** A log object has the entries of a whole slice, so the oldest base retains all of them. An idle shard got a base only every 9 hours per GiB. Reading and the new tests found four more causes:

- A spare shard whose nodes were stopped could get no base.
- Its pending request for one also retained every later object.
- A base with a time in the future retained all earlier ones.
- Only the 20th object after a checkpoint pruned, so frequent changes of the catalog prevented that.

**Fix.** Every shard gets a base at least seven times per retention period. The chain of an unreachable spare shard is dropped once no retained time needs it. A failed copy ends its request.
Pruning passes over a base from the future, and runs at every 20th sequence. It also no longer drops an intact base in favor of a damaged one.

The manual counted the bound from the shard's next base, which could be days away. It now counts from the deletion. Renewing all of a slice's shards with each one was rejected: one busy shard would
make the worker copy all the others every few seconds.

**Cost.** With the default retention, an idle shard above 2.7 GiB has more bases: one each day.

**Tests.** `BackupErasureTest.archiveDeletesValueAlthoughItsSliceIsIdle`, `ArchiveShardLifecycleTest.deletesExpiredLogWhileTheNodesOfASpareShardAreStopped`, `CatalogEditorTest`.
