# Isolating a partition that does not fit twice makes every shard refuse inserts

**Found by** independent testing of range moves, by a model.

**Symptom.** Three nodes had three shards, with 80 MB in one partition of each, which was 83% of `rowMemoryBytes`. `isolate` of
one such partition timed out, and so did `isolate --undo`. After the latter, another shard accepted no insert in 16 and 17 of
25 seconds, in two runs. No data was lost or wrong. With 66 MB per partition, the move succeeded.

**Cause** (read in the code before the fix). `IsolationPolicy.startIsolation` selects nodes by the size of the new, empty shard, and not of the
partition. `MoveDestination` then grows until the node's shared budget is exceeded, so all shards on the node refuse growth, the
destination too. After 5 s without progress the source aborts, and `NodeAgent.directReplica` restarts the move without backoff.
Only a finished move clears `ShardRecord.outgoingMove`, so no command ends the cycle.

**Fix.** Each replica tells its leader when its node's rows exceed 95% of `rowMemoryBytes`, or its disk is nearly full. A destination
then refuses the next chunk, as it does at 95% of its own limit if it serves other ranges. The source aborts, and reports the
reason. The controller withdraws the move and ends the isolation, and `isolate` fails with that reason.

The controller's own moves from that shard wait for a minute, and twice as long after each further refusal (`MoveBackoff`). A partition
whose return was refused goes to the smallest shard next time.

Measuring the partition first was rejected: it needs a second scan, and the partition and the other shards keep growing during the copy.

**Cost.** The refusal comes only once the copy has filled the memory to 95%. A move that would have ended between 95 and 100% is now
refused. Followers' responses have one more byte.

**Tests.** `UnfinishedIsolationTest.refusesNoInsertForPartitionThatDoesNotFitTwice` and `RefusedMoveTest`.
