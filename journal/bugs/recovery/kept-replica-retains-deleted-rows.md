# A replica of an abandoned shard kept deleted rows

**Found by** a model's independent test of abandonment.

**Symptom.** A node missed the departure of a partition. After an [unproven abandonment](abandonment-before-committed-activation.md), it kept its replica for ever, and `status` did not say so.

**Cause.** Nothing revised the mark. Below cluster version 3, every abandonment counted as unproven.

**Fix.** The mark has the directory version of the spare shard's record. A returning node deletes its replica if that version descends from its cached one, in which the shard was in use.
A proven abandonment has its own mark, which holds in every cluster version. `status` names every other kept replica.

**Cost.** Descent is certain only within one controller's epoch, and the node must not crash before the deletion. Otherwise the replica stays until the operator deletes it.
So does a replica [from before cluster version 3](outdated-cache-deletes-last-replica.md), and the script's mode `--unfinalized` therefore fails.

**Tests.** `SpareShardRemovalTest.deletesOutdatedReplicaAfterRestartOfAllDirectoryVoters` and `UnownedRangeTest.reportsKeptReplicaOfAbandonedShard`.
