# With slow commits, a move pauses its range repeatedly and does not end

**Found by** independent testing of range moves, by a model.

**Symptom.** With 125 ms added to each fsync and about 80 purchases/s for one event, `isolate` of that event timed out after 45 s,
in two runs of two, and p99 rose from about 400 to 610 ms. `isolate --undo` timed out too, as did the isolation of an idle partition
of the same shard. All ended once the purchases stopped. No data was lost or wrong.

**Cause** (read in the code). A freeze must last for a commit of the source plus one of the destination, but `MoveSource.continueCopy`
ends it after at most 240 ms. After eight attempts it aborts the copy, which `NodeAgent.directReplica` starts again. Only a finished
move clears `ShardRecord.outgoingMove`, so no command cancels it, and it blocks the shard's other isolations.

**Not fixed yet.** An untested idea: apply the timeout only to the wait for lent rows, and let the controller clear a move whose
isolation has ended.

**Test**, expected to fail: `UnfinishedIsolationTest.movesPartitionWithSlowCommits`. It delays commits with slow links, in the
simulator, and does not cover `--undo`.
