# A sliced restore left a new shard unavailable

**Found by** a model's independent test of the archive. An `isolate` created a shard between the starts of two slices. After "Restored", it was still being restored.

**Cause.** The later slice stopped the new shard. The earlier one ended last, and resumed only the shards of its old directory.

**Fix.** The command reads the directory after it has resumed the shards, and repeats both while there are new ones.

**Cost.** One more reading of the directory.

**Tests.** `BackupShardChangeTest.resumesShardOnWhichOnlyALaterSliceHasBegun`.
