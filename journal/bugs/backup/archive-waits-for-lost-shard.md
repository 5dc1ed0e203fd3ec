# The archive waited forever for a shard that restored copies lacked

**Found by** a model's independent test of the operator's tools. All nodes returned to copies from before an `isolate`. The worker took new bases, but no later time became restorable.

**Cause.** The worker planned only the directory's shards. The lost shard's chain stayed open, and every later time needed it.

**Fix.** If a directory that was fetched after a leader's barrier lacks the shard, its chain ends, and an empty chain follows the barriers' times. An abandonment would leave another gap,
because the cluster gives the same ID to its next shard, which continues the empty chain.

**Cost.** Until then, one more barrier a second, and up to 1 s more lag.

**Test.** `RunningCommandsTest.workerContinuesAfterARestoreOfCopiesThatLackAShard`.
