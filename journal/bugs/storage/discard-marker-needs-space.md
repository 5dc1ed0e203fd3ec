# A completely full file system prevented the discard of a checkpoint

**Found by** a review of the code, by a model, and reproduced on the simulated file system. XFS itself was not tried.

**How it showed.** XFS allocates inodes from the free space, so it can refuse even an empty file. The discard failed before it had freed
anything, and the replica reopened. No data was at risk.

**Cause.** The discard first created the marker `checkpoint.discarded`, which tells it from a [lost manifest](deleted-manifest.md).

**Fix.** It renames the manifest to the marker, which is also atomic.

**Limits.** A replica without a checkpoint still creates the marker. It can free only its log, whose compaction needs a new segment too.
An opening also creates a segment, so it needs some free space.

**Test.** `DiscardedCheckpointTest`.
