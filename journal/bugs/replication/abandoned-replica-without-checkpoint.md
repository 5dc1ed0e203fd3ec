# A replica without its checkpoint outlived its abandoned shard

**Found by** the simulator, in a run of `list-append-control` with a flipped bit.

**Symptom.** A new shard was abandoned, and one node kept its replica for ever.

**Cause.** `RemovalCheck` waited until the replica had applied its commits, which it cannot do without a checkpoint or a leader.

**Fix.** It copies its log to an `abandoned-log-*` file, as before a forced verification, and is then deleted. After an unproven abandonment of a shard that has served, it stays, since it cannot show that it has no range.

**Cost.** None. A replica of an abandoned creation that cannot open at all still stays, since nothing shows what it holds.

**Test.** `KeptSuffixTest.keepsLogWithoutCheckpointBeforeItIsDestroyed`, and `SpareShardRemovalTest.keepsReplicaWhoseRangeArrivedAfterTheCopiesOfAllOtherNodes`.
