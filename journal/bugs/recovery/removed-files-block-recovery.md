# A running replica without files blocked the election and `recover`

**Found by** a model's independent test of replica deletion. It was a regression of [an earlier fix](../storage/disk-task-before-detected-removal.md).

**How it showed.** A follower's directory was removed, and the leader restarted before its permit. The shard stayed down, `status` said "electing a leader", and both forms of `recover` refused.

**Cause.** The follower kept its rows in memory, but could store no vote. It still reported itself verified, so the shard seemed to have a verified majority. Its responses also refuted any waiver.

**Fix.** A replica whose files were removed neither votes nor stands. Without a leader, it reports that its directory is lost, so `recover --destroyed-nodes` applies. The new leader honors that waiver,
and the replica keeps its memory until its permit. `recover --accept-data-loss` restarts such a replica empty.

**Cost.** A forced recovery drops rows that only such a replica's memory has. No format changes.

**Tests.** `CopyDestructionTest.resumesWithoutRunningReplicaWhoseFilesWereRemoved` and `forcesRecoveryWithRunningReplicasWhoseFilesWereRemoved`.
