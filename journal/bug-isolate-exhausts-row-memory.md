# Isolating a partition that does not fit twice makes every shard refuse inserts

**Found by** independent testing of range moves, by a model.

**Symptom.** Three nodes had three shards, with 80 MB in one partition of each, which was 83% of `rowMemoryBytes`. `isolate` of
one such partition timed out, and so did `isolate --undo`. After the latter, another shard accepted no insert in 16 and 17 of
25 seconds, in two runs. No data was lost or wrong. With 66 MB per partition, the move succeeded.

**Cause** (read in the code). `IsolationPolicy.startIsolation` selects nodes by the size of the new, empty shard, and not of the
partition. `MoveDestination` then grows until the node's shared budget is exceeded, so all shards on the node refuse growth, the
destination too. After 5 s without progress the source aborts, and `NodeAgent.directReplica` restarts the move without backoff.
Only a finished move clears `ShardRecord.outgoingMove`, so no command ends the cycle.

**Not fixed yet.** An untested idea: the destination refuses chunks from about 90% of the node's budget, aborted moves back off,
and the controller clears a move whose isolation has ended.

**Test**, expected to fail: `UnfinishedIsolationTest.refusesNoInsertForPartitionThatDoesNotFitTwice`. It does not cover `--undo`.
